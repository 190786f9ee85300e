# `pull` opened a private file to another group

An independent test of the fixes of working copies found that a replaced file kept its mode 0640, but got the user's main group.

A new group now gets only the rights that everybody had. As before, the user must give the file its old group again. The test is `another_group_gets_only_the_rights_of_everybody`.
