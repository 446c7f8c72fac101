# What the fixes of 0.5.0 cost

Release builds of 978bb0fa and c7eca111, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run starts `cluster up --mounts 24` with default settings, and runs
`bench WORKLOAD --threads 1 --duration 10s` through the mounts. These are not sustained figures. No run reported an error or a wrong answer.

| Files a second | 978bb0fa | c7eca111 | Ratio of the medians |
|---|---|---|---|
| `churn` | 6,338; 10,217; 10,214 | 9,606; 10,111; 9,770 | 0.96 |
| `pipeline` | 2,700; 4,036; 4,043 | 3,895; 3,987; 4,039 | 0.99 |
| `shared-directory` | 1,820; 2,818; 2,985 | 2,624; 2,766; 2,802 | 0.98 |

In the first run of 978bb0fa the machine's processors waited 209 s for their host, against at most 7 s in the others. Without that run, every `churn` run of the new build is 1 to 6% slower.

One host hides the [added step of a hand-off](witnessed-releases.md), and these workloads take no [file lock beside a mapping](bugs/locks-unlock-waits-for-other-users-mapping.md).
