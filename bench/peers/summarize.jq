# Input: the array of all runs. Output: one row per workload and system, with Hotshard's ratio to it.
# A run that met no latency limit counts as 0/s. The median of an even count is the lower middle value.
def get_median: sort | .[(length - 1) / 2 | floor];
def divide($dividend; $divisor): if $dividend == null or $divisor == 0 then null else $dividend / $divisor end;

[group_by(.workload)[]
 | [group_by(.system) | sort_by(.[0].sequence)[]
    | (.[0] | {workload, system, version, measure})
      + {perSecond: map(.perSecond // 0), worstP99Ms: (map(.p99Ms) | max)}
    | .medianPerSecond = (.perSecond | get_median)]
 | (map(select(.system == "hotshard")) | first) as $hotshard
 | .[]
 | .medianRatio = divide($hotshard.medianPerSecond; .medianPerSecond)
 | .worstRatio = divide($hotshard.perSecond // [] | min; .perSecond | max)]
