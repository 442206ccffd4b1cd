#!/usr/bin/env bash
# Runs a small lab under traffic, config load and periodic faults, and samples each controller and PoP.
# Fails if a promise is broken, a resource keeps growing, or a PoP does not rekey. Needs curl.
#
# Usage: soak.sh VASTERLINE OUTPUT_DIRECTORY [MINUTES]
set -euo pipefail
vasterline=${1:?path of the vasterline binary}
output_directory=${2:?output directory}
duration_s=$((${3:-60} * 60))
# A replica retains its last 100,000 writes, so its memory can level off only after that many.
write_count=450000
lab_directory=$output_directory/lab
samples=$output_directory/samples.tsv

# Only nrt is ever killed, so a leak accumulates in every other process.
faults=(
	'set_paths, providers: [a], down: true' 'pause, controller: leader' 'kill, pop: nrt, disk: empty'
	'set_access, pop: lhr, rebind: true' 'partition, pops: all' 'drain, pop: fra'
	'set_paths, providers: [b], loss_percent: 10' 'pause, pop: sjc' 'move_sites, pop: iad, sites_percent: 50'
	'partition, controller: leader' 'cut_cable, cable: atlantic-north' 'delete_sites, pop: sin, sites_percent: 30'
	'set_uplink, pop: iad, down: true' 'kill, pop: nrt, member: 1' 'set_member, pop: iad, member: 0, lan: true, down: true'
	'drain, pop: lhr, member: 0' 'pause, pop: iad, member: 1'
)

print_scenario() {
	cat <<-YAML
		name: soak
		duration: ${duration_s}s
		underlay: {pops: 8, members: {default: 1, iad: 3, lhr: 2, nrt: 2}, path_capacity_mbps: 20, port_capacity_mbps: 60}
		sites: {count: 80, tenants: 4, uplinks: 2}
		config_load: {clients: 4, writes_per_second: $((write_count / duration_s)), reads_per_second: 20}
		traffic:
		- {class: voice, pairs: zipf, flows: 12, bidirectional: true}
		- {class: trading, flows: 2, bidirectional: true}
		- {class: default, pairs: all_pops, packets_per_second: 4}
		- {class: bulk, flows: 4, packet_bytes: 1500}
		events:
	YAML
	for ((index = 0; index * 30 + 30 <= duration_s; index++)); do
		echo "- {at: $((index * 30 + 10))s, for: 10s, action: ${faults[index % ${#faults[@]}]}}"
	done
}

# A node that is paused, dead or not yet started has no sample.
print_sample() {
	local node=$1 address metrics disk_kb
	address=$(sed -n 's/^metrics_listen: //p' "$node/config.yaml")
	metrics=$(curl --silent --fail --noproxy '*' --max-time 1 "http://$address/metrics") || return 0
	# A compaction has two copies of the log for a moment. A copy that stays is still counted.
	if compgen -G "$node/data/.raft.log*" >/dev/null; then sleep 2; fi
	disk_kb=$(du -sk "$node/data" | cut -f1) || return 0
	awk -v OFS='\t' -v time_s=$SECONDS -v node="${node##*/}" -v disk_kb="$disk_kb" '{ value[$1] = $2 } END {
		print time_s, node, int(value["process_resident_memory_bytes"] / 1024), value["go_goroutines"],
			value["process_open_fds"], disk_kb, value["vasterline_rekeys_total"] + 0
	}' <<<"$metrics"
}

# Compares each resource's peak in the last third of the run with its peak in the second third. A number of
# goroutines that two consecutive samples reach has a second check, with less slack.
check_samples() {
	awk -v duration_s=$duration_s '
		NR == 1 { split($0, names); names[8] = "sustained"; next }
		{
			third = $1 < duration_s ? int(3 * $1 / duration_s) : 2
			nodes[$2]
			$8 = previous_goroutines[$2] + 0 < $4 ? previous_goroutines[$2] + 0 : $4
			for (column = 3; column <= 8; column++) if ($column > peak[$2, column, third]) peak[$2, column, third] = $column
			previous_goroutines[$2] = $4
		}
		END {
			slack[3] = 8192; slack[4] = 50; slack[5] = 10; slack[6] = 1024; slack[8] = 10
			for (node in nodes) for (column = 3; column <= 8; column++) {
				earlier = peak[node, column, 1]; later = peak[node, column, 2]
				is_failed = column != 7 ? later > 1.25 * earlier + slack[column] : node ~ /^pop/ && !later
				printf "%-14s %-11s %8d %8d %8d %s\n", node, names[column], peak[node, column, 0], earlier, later, is_failed ? "FAIL" : "ok"
				failure_count += is_failed
			}
			exit failure_count > 0 || NR == 1
		}' "$samples"
}

mkdir -p "$output_directory"
print_scenario >"$output_directory/soak.yaml"
"$vasterline" lab run "$output_directory/soak.yaml" --dir "$lab_directory" --keep --report "$output_directory/report.json" &
lab_pid=$!
trap 'kill $lab_pid 2>/dev/null || true' EXIT
printf 'time_s\tnode\trss_kb\tgoroutines\tdescriptors\tdisk_kb\trekeys\n' >"$samples"
while sleep 20 && kill -0 $lab_pid 2>/dev/null; do
	for node in "$lab_directory"/nodes/{controller,pop}-*; do
		print_sample "$node" >>"$samples"
	done
done
check_samples
wait $lab_pid
