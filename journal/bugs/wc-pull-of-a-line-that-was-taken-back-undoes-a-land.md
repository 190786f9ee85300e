# A change that a stack takes back still undid an equal land

An independent test of the fixes of working copies found this case, and `draft-rebase-of-a-stack-that-takes-a-change-back-undoes-a-land`. In both, a colleague's fix left the trunk. The client checked only files that were put back whole, and the server checked nothing.

Both now compare the merge of each commit with one merge of all commits so far, and a difference is a conflict. This costs one more merge for each further commit of a contested file. The tests are `a_line_that_is_taken_back_does_not_undo_an_equal_land` and `the_server_does_not_rebase_a_stack_that_would_undo_an_equal_land`.
