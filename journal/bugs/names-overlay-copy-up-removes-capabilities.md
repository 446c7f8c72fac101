# An overlayfs copy-up removes file capabilities

Script: `names/overlay-copy-up-removes-capabilities`. Found by a tester (a model).

**Probable cause.** overlayfs copies the xattrs before it sets the other attributes, and a change of owner or size deletes `security.capability`.

**Failed attempt.** Keeping the xattr at the copy-up's change of owner alone left the result unchanged. The change of size has not been tried.

**Open.** **Test.** The script, as an expected failure.
