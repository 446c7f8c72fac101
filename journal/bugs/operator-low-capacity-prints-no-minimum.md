# A capacity below the size of `blocks` was refused without the minimum

A tester (a model) found it with `operator/low-capacity-prints-no-minimum`.

**Cause.** An earlier check in the index recovery. **Fix.** That check prints a minimum too. **Test.** The script. **Cost.** It counts the whole file as used, so less may suffice.
