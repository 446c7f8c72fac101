# Where the time goes at full size

## The question

One host cannot say what limits `churn` on 600 mounts over 2 billion items: its 32 cores saturate at a tenth of the rate, and its round trips are a hundred times
shorter. The run has to show, at the brief's rate and at saturation, whether the machines compute or wait, which role ends the growth, and why the last hosts are last.
