# Input: the rows of summarize.jq. Output: a Markdown table with aligned columns.
def format_count: tostring | gsub("(?<digit>[0-9])(?=([0-9]{3})+$)"; "\(.digit),");
def format_ratio: if . == null then "-" elif . >= 100 then "\(round | format_count)x" else "\(. * 100 | round / 100)x" end;
def pad($width; $character): . + ([range($width - length) | $character] | join(""));

[["Workload", "System", "Measure", "Runs, per second", "Median", "Worst p99, ms", "Hotshard's ratio", "Worst ratio"]]
+ map([.workload, "\(.system) \(.version)", .measure, (.perSecond | map(format_count) | join(" / ")),
       (.medianPerSecond | format_count), "\(.worstP99Ms)"]
      + if .system == "hotshard" then ["", ""] else [.medianRatio, .worstRatio] | map(format_ratio) end)
| (transpose | map(map(length) | max)) as $widths
| map([to_entries[] | .key as $column | .value | pad($widths[$column]; " ")])
| .[0], ($widths | map(. as $width | "" | pad($width; "-"))), .[1:][]
| "| " + join(" | ") + " |"
