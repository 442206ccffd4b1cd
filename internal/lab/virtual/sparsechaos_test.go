package virtual

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSparseSeed = flag.Int64("first-sparse-seed", 0, "first seed of TestSingleFailuresOfSparseBackbones")
	sparseSeedCount = flag.Int64("sparse-seeds", 2, "number of seeds of TestSingleFailuresOfSparseBackbones")
)

// A ring of 5 to 8 PoPs has two chords, and one or two of three providers on each hop. No PoP has a controller during a failure.
func TestSingleFailuresOfSparseBackbones(t *testing.T) {
	for seed := *firstSparseSeed; seed < *firstSparseSeed+*sparseSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			popCount, rows := 5+random.IntN(4), "source,destination,provider,delay_ms\n"
			for index := range popCount + 2 {
				from, to := index%popCount, (index+1+index/popCount)%popCount
				for _, provider := range []int{index % 3, (index + 1) % 3}[:1+random.IntN(3)/2] {
					rows += fmt.Sprintf("p%[1]d,p%[2]d,%[3]c,%[4]d\np%[2]d,p%[1]d,%[3]c,%[4]d\n", from, to, 'a'+provider, 5+random.IntN(30))
				}
			}
			pathsFile := filepath.Join(t.TempDir(), "paths.csv")
			require.NoError(t, os.WriteFile(pathsFile, []byte(rows), 0o600))
			pop := random.IntN(popCount)
			failure := []string{
				fmt.Sprintf("set_paths, providers: %c, down: true", 'a'+random.IntN(3)),
				fmt.Sprintf("set_paths, from: p%d, to: p%d, down: true", pop, (pop+1)%popCount),
				fmt.Sprintf("kill, pop: p%d", pop),
			}[seed%3]
			t.Log(failure, "\n", rows)
			playScenarioText(t, fmt.Sprintf(`
seed: %d
duration: 12s
underlay: {paths_file: %q}
sites: {count: %d}
traffic: [{class: voice, pairs: all_pops, packets_per_second: 10}, {pairs: all_pops, packets_per_second: 5}]
events: [{at: 2s, action: partition, pops: all}, {at: 3s, action: %s}]`, seed, pathsFile, popCount, failure))
		})
	}
}
