package store

import "slices"

// maxKnownProcesses bounds the history of a peer that restarts often.
const maxKnownProcesses = 16

// process is one run of a member. A copy of its files on another host is a second one with the same credentials.
type process struct {
	hello *hello
	// isRefused is set once another process has answered at the member's addresses. This one has then ended, or is a copy.
	isRefused bool
}

func (p *peer) findProcess(bootID uint64) int {
	return slices.IndexFunc(p.processes, func(known process) bool { return known.hello.BootID == bootID })
}

func (p *peer) isRefused(bootID uint64) bool {
	index := p.findProcess(bootID)
	return index >= 0 && p.processes[index].isRefused
}

func (p *peer) recordProcess(received *hello) {
	if index := p.findProcess(received.BootID); index >= 0 {
		p.processes[index].hello = received
		return
	}
	p.processes = append(p.processes[max(0, len(p.processes)+1-maxKnownProcesses):], process{hello: received})
}

// confirmProcess refuses all processes of p but the one that has answered a dial. An incoming connection
// has no authenticated source address, so only an outgoing one can tell a replica from its copy.
func (s *Store) confirmProcess(p *peer, bootID uint64) {
	for index := range p.processes {
		p.processes[index].isRefused = p.processes[index].hello.BootID != bootID
	}
	if index := p.findProcess(bootID); index >= 0 && p.bootID != bootID {
		s.receiveHello(p.member.ID, p.processes[index].hello)
	}
}
