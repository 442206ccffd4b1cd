#!/bin/bash
# Usage: generate-0.1.0.sh BINARY
# Writes 0.1.0/ beside this script: the files of a cluster that BINARY, version 0.1.0, has run in a private
# network namespace, a backup of it, and its answers to some commands. The keys protect nothing.
set -euo pipefail
binary=$(realpath "$1")
[[ $("$binary" version) == "vasterline 0.1.0 "* ]]
[ "$$" = 1 ] || exec unshare --map-root-user --net --pid --kill-child bash "$0" "$binary"

output_directory=$(dirname "$(realpath "$0")")/0.1.0
rm -rf "$output_directory"
mkdir "$output_directory"
cd "$output_directory"
export VASTERLINE_PROFILE=$output_directory/controller/credentials/admin.yaml
ip link set lo up
for index in 1 2 3 11 31; do ip address add "192.0.2.$index/32" dev lo; done

# start_node ROLE NAME ARGUMENT... enrolls a node with the arguments and runs it.
start_node() {
  "$binary" "$1" "${@:3}" --config "$2.yaml" --data-directory "$2/data" --credentials-directory "$2/credentials"
  sed -i "s|$output_directory/||" "$2.yaml"
  "$binary" "$1" run --config "$2.yaml" &
}

start_node controller controller init --address a=192.0.2.1:7400
for index in 2 3; do
  start_node controller "controller-$index" join "$("$binary" replica add "controller-$index")" --address "a=192.0.2.$index:7400"
  "$binary" status --wait
done
"$binary" apply -f - <<'YAML'
providers: [{name: a}]
pops:
  - {name: west, ports: [{provider: a, address: "192.0.2.11:7401", capacity_mbps: 1000}]}
  - {name: east, ports: [{provider: a, address: "192.0.2.31:7401", capacity_mbps: 1000}]}
tenants: [{name: red}]
sites:
  - {name: red-1, tenant: red, prefixes: [10.1.0.0/24], pops: [west], class_rates_mbps: {voice: 10}}
  - {name: red-2, tenant: red, prefixes: ["fd00:2::/64"], pops: [east]}
  - {name: red-3, tenant: red, prefixes: [10.3.0.0/24]}
policies:
  - {name: red, tenant: red, rules: [{name: telnet, protocol: tcp, destination_ports: ["23"], deny: true}]}
YAML
for pop in west east; do start_node pop "$pop" join "$("$binary" token join pop "$pop")"; done
"$binary" status --wait
start_node edge red-2 join "$("$binary" token join site red-2)"
sleep 2
kill $! && wait $!
start_node edge red-1 join "$("$binary" token join site red-1)"
# Only the data directories have this prefix: it follows every join.
"$binary" apply -f - <<<'sites: [{name: red-2, tenant: red, prefixes: [10.2.0.0/24, "fd00:2::/64"]}]'
"$binary" token create red --tenant red --write-profile tenant.yaml
"$binary" status --wait
sleep 3

"$binary" backup backup
"$binary" export >export.yaml
"$binary" audit -o json >audit.json
"$binary" token list -o json >tokens.json
jobs -p | xargs kill
wait
