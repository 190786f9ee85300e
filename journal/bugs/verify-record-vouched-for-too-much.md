# `verify --record` forgot damage, and vouched for a backup that it had never read

Both were found by reading, and then shown with a backup of 5,000 lands.

**Damage was forgotten.** A content was damaged after the first check. The next two daily runs named it, and the third said "nothing is damaged".
A new round of rechecks had no stored end, and ended at the last checked land. Each day's sound lands moved that end, until the damage fell out of the part that is checked again.
A round now stores its end when it begins. The test is `old_damage_stays_in_every_plan_while_the_history_grows`. The earlier test had no sound land after the damage.

**A new backup counted as checked.** The guide says to take a new backup if one is damaged. If that took the old one's place, the next run read only a thirtieth of it, because the record knew a backup by its path alone.
The index now says when the backup was created, and the record holds that too. The test is `verify_with_a_record_checks_what_is_new_and_comes_round_to_old_damage`.
