# `pull` landed an abandoned draft

An independent test of the fixes of working copies found that an unanswered land was sent again after `draft abandon`. Only changes of the local commits withdrew it.

An abandoned draft now withdraws it too, at the cost of one read for each saved commit. The test is `an_unanswered_land_of_an_abandoned_draft_is_not_sent_again`.
