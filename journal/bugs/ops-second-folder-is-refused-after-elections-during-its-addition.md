# A second folder was refused after elections during its addition

Tier 3. An independent test of the operator's tools found it under load. Release 0.2.0 has it too.

**How it showed.** While a folder was added as the second store, the lead went to a replica with the new configuration, and then to one with the old. From then on the status said that the second store was down, and gave no reason.

**Cause.** The first leader sealed the new folder. The second recorded a newer seal without excusing that folder, which therefore counted as an older copy.

**Fix.** A leader that seals only one store excuses the partner which that store names, whether or not its own configuration has the partner. A new folder is sealed only once it has a partner. The status now gives the reason for which a folder of a pair is refused.

**Cost.** Each seal takes one or two more listings.

**Test.** `a_leader_with_the_old_configuration_does_not_outdate_a_new_folder`.
