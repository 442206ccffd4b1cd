#!/bin/bash
# Runs a lab of 120 PoPs on some cores, starves it for 6 s with a busy loop on each, and prints the voice loss by time.
# Usage: run.sh PATH_TO_VASTERLINE CORE_LIST [SEED], with a CORE_LIST such as 0-21. Needs jq.
set -euo pipefail
vasterline=${1:?missing PATH_TO_VASTERLINE} core_list=${2:?missing CORE_LIST} seed=${3:-47}
voice_packets_per_second=60000 # of scenario.yaml
taskset --cpu-list --pid "$core_list" $$ >/dev/null
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
sed "s/^seed: .*/seed: $seed/" "$(dirname "$0")/scenario.yaml" >"$directory/scenario.yaml"

run_busy_loops() {
  for range in ${core_list//,/ }; do
    for core in $(seq "${range%-*}" "${range#*-}"); do
      (sleep 6 && timeout 6 taskset --cpu-list "$core" sh -c 'while :; do :; done') &
    done
  done
}

# Starvation breaks promises and invalidates the run, so only a missing report is an error.
{ "$vasterline" lab run "$directory/scenario.yaml" --report "$directory/report.json" >/dev/null || true; } 2>&1 |
  while IFS= read -r line; do
    echo "$line" >&2
    [[ $line != *' flows for '* ]] || run_busy_loops # The lab prints this at time 0.
  done

jq -r --argjson rate "$voice_packets_per_second" '
  def format_loss(stop): "from \(.[0].at_s * 10 | round / 10) to \(stop * 10 | round / 10) s: " +
    "\((map(.classes.voice.lost_packets) | add) / (stop - .[0].at_s) / $rate * 1e6 | round / 1e4)%";
  "cores: \(.cpu_cores | map_values(. * 10 | round / 10))", "lab: \(.lab)",
  (.events as $events | range($events | length) as $index | $events[$index:$index + 1] | "voice loss " + format_loss($events[$index + 1].at_s // 28)),
  (.events[4:] | "result: voice loss " + format_loss(28))' "$directory/report.json"
