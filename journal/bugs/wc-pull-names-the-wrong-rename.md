# `pull` named the wrong rename

The test `any_work_can_be_pulled_over_and_landed` found this with the seed 9744407639352323247. A file had got the trunk's edit, but the line "Followed" named another. The merge itself was right. Local work had renamed a file, made a new one under the old name and renamed that too, and both counted as the base's file.

A name now stops standing for the base's file once that file has left it. This costs no request. The test is `a_pull_names_the_rename_that_it_followed_although_the_old_name_was_used_again`.
