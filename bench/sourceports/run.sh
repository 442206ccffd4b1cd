#!/bin/bash
# Usage: unshare --mount --net run.sh BINARY CORES LANES PORTS TRAIN_LENGTH
# RPS hashes the ports over the first CORES cores, as a NIC's RSS would. As many more receive, and send.
set -e
binary=$1 cores=$2
shift 2
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /run
ip netns add sender
ip link add receiver type veth peer name sender netns sender
ip address add 192.0.2.2/24 dev receiver
ip link set receiver up
ip -netns sender address add 192.0.2.1/24 dev sender
ip -netns sender link set sender up
printf %x $(((1 << cores) - 1)) >/sys/class/net/receiver/queues/rx-0/rps_cpus
read_softirq_ticks() { awk -v cores="$cores" 'NR > 1 && NR <= cores + 1 { print $8 }' /proc/stat; }
before=$(read_softirq_ticks)
taskset --cpu-list $cores-$((2 * cores - 1)) "$binary" receive &
ip netns exec sender taskset --cpu-list $((2 * cores))-$((3 * cores - 1)) "$binary" send "$@"
wait
echo ", softirq % by core:" $(paste <(echo "$before") <(read_softirq_ticks) | awk '{ print int(($2 - $1) / 3) }')
