#!/bin/bash
# Measures 16 bulk TCP streams over four paths and over one, and the round trip of voice beside them.
# Usage, as root: run.sh PATH_TO_VASTERLINE. Needs iperf3, ping and jq.
set -euo pipefail
vasterline=$1
directory=$(mktemp -d)
export VASTERLINE_LAB_DIR=$directory/lab
"$vasterline" lab up "$(dirname "$0")/scenario.yaml" --netns-sites 2 >"$directory/log" &
lab_pid=$!
trap 'kill "$lab_pid"; wait; rm -r "$directory"' EXIT
until grep -qs '^ready' "$directory/log"; do
  kill -0 "$lab_pid"
  sleep 0.2
done
read -r client server address < <("$vasterline" lab status --output json | jq -r '.netns_sites | "\(.[0].name) \(.[1].name) \(.[1].address)"')

measure_voice() {
  "$vasterline" lab exec "$client" -- ping -Q 0xb8 -i 0.02 -c 400 "$address" | sed -n 's/.*time=\([0-9.]*\).*/\1/p' |
    jq -sr --arg name "$1" 'sort | "voice \($name): \(length) of 400 replies, round trip p50 \(.[length / 2 | floor]) ms, p99 \(.[length * 0.99 | floor]) ms"'
}

measure_tcp() {
  "$vasterline" lab exec "$server" -- timeout 30 iperf3 --server --one-off >/dev/null &
  sleep 5
  "$vasterline" lab exec "$client" -- iperf3 --client "$address" --parallel 16 --tos 0x20 --time 14 --interval 0.5 --json --get-server-output |
    jq -r --arg name "$1" '"TCP on \($name): \(.end.sum_received.bits_per_second / 1e6 | round) Mbit/s, by half second " +
      ([.server_output_text | scan("SUM.* ([0-9.]+) Mbits")[0]][:8] | join(" "))'
  wait $! # The next server needs the port.
}

measure_voice alone
(sleep 9 && measure_voice "beside TCP") &
measure_tcp "four paths"
"$vasterline" lab fault '{action: set_paths, providers: [b, c, d], down: true}' >/dev/null
measure_tcp "one path"
