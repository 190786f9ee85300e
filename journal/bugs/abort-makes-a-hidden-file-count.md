# `pull --abort` makes a hidden file count as new

**Tier:** 2, a wrong answer. The next commit would have taken a secret.

**Found by:** a sweep of fresh seeds over the working copy's model test.

**How it showed:** A file had lost its ignore rule and stayed hidden. A pull brought a folder of that name, and moved the file aside. After `pull --abort`, the file had its name back and counted as new.

**Cause:** Hidden files are noted by path. The note followed the move aside, but only `unshelve` made it follow the move back.

**Fix:** Every operation that moves files back notes the ignored ones under the names that they get.

**Cost:** Going back lists the folders that it moves back.

**Test:** `working_copy::aborting::a_hidden_file_without_a_rule_stays_hidden_when_it_moves_back`.
