# Omitted fields of JSON requests had unsafe defaults

**How it showed.** Ada saved a draft, Bob saved other text under its id, and Ada's submit without `version` landed Bob's text. An administrator's override did the same. A land without `mode` turned a script or a symlink into a plain file.

**Cause.** Each default was what was easiest for the server: the newest version, any version, a plain file. The reference warned of all three.

**Fix.** A field may be left out only where it has one possible meaning. [The decision](../116-omitted-fields.md) has the rules.

**Tests.** `a_save_or_a_submit_without_a_version_does_not_touch_a_colleagues_work` and `a_change_without_a_mode_keeps_an_executable_and_does_not_guess_at_a_symlink`.

**Attempt to break it.** Saves and submits without a version were tried after a colleague's save, after one's own rebase of it, on an abandoned draft, and above an amended lower draft. All were refused.
But a draft that added a script landed it as a plain file once it was saved again without `mode`, because only the files beneath the draft counted. A save now also keeps a mode that the newest version has set.
A mode that this version only inherited does not count, or a save on a newer base would undo the trunk's change of that mode.
