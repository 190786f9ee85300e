# Omitted fields of JSON requests had unsafe defaults

**How it showed.** Ada saved a draft, Bob saved other text under its id, and Ada's submit without `version` landed Bob's text. An administrator's override did the same. A land without `mode` turned a script or a symlink into a plain file.

**Cause.** Each default was what was easiest for the server: the newest version, any version, a plain file. The reference warned of all three.

**Fix.** A field may be left out only where it has one possible meaning. [The decision](../116-omitted-fields.md) has the rules.

**Tests.** `a_save_or_a_submit_without_a_version_does_not_touch_a_colleagues_work` and `a_change_without_a_mode_keeps_an_executable_and_does_not_guess_at_a_symlink`.
