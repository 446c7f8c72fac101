# A capacity below the size of `blocks` was refused without the minimum

A tester (a model) found it with `operator/low-capacity-prints-no-minimum`.

**Cause.** An earlier check in the index recovery. **Fix.** The capacity check covers that case too. **Test.** The script. **Cost.** The refusal comes after the index is loaded.
