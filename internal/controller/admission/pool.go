// Package admission shares a replica's processors and memory between API clients.
//
// Each request belongs to an account, such as a tenant. It holds work slots while the replica works
// on it, and is charged for its bytes while they wait for the network. A slow client therefore holds
// no slot, and a busy one delays only its own account: free slots go to accounts in round-robin order.
package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// requestOverheadBytes is charged for the goroutines and buffers of each open request.
const requestOverheadBytes = 64 << 10

// ErrOverloaded means that the request was not processed, and may succeed later.
var ErrOverloaded = errors.New("too many requests are in flight on this replica; retry later")

// Resources is an amount of each resource that a Pool manages.
type Resources struct {
	// Slots is the work in progress. Requests above the limit wait.
	Slots int
	// RequestBytes is the size of the open requests. Requests above the limit fail with ErrOverloaded.
	RequestBytes int
	// ResponseBytes is the size of the unsent responses. It is known only after the work, so above the
	// limit no further work starts.
	ResponseBytes int
}

func (r *Resources) add(change Resources) {
	r.Slots += change.Slots
	r.RequestBytes += change.RequestBytes
	r.ResponseBytes += change.ResponseBytes
}

func (r *Resources) canStartWork(slotCount int, limit Resources) bool {
	return r.Slots+slotCount <= limit.Slots && r.ResponseBytes < limit.ResponseBytes
}

// Pool limits the resources of each account and of all together. It is safe for concurrent use.
type Pool struct {
	AccountLimit, TotalLimit Resources

	mutex sync.Mutex
	usage Resources
	// accounts holds those with an open request, and queue those with a waiting one.
	accounts map[string]*account
	queue    []*account
}

type account struct {
	name    string
	usage   Resources
	waiters []*waiter
}

type waiter struct {
	slotCount int
	granted   chan struct{}
}

// Ticket is what one request holds. One goroutine uses it.
type Ticket struct {
	pool    *Pool
	account *account
	held    Resources
}

// OpenTicket starts a request. The caller must close the ticket.
func (p *Pool) OpenTicket(accountName string) (*Ticket, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ticket := &Ticket{pool: p, account: p.accounts[accountName]}
	if ticket.account == nil {
		ticket.account = &account{name: accountName}
	}
	if err := ticket.chargeRequestBytes(requestOverheadBytes); err != nil {
		return nil, err
	}
	if p.accounts == nil {
		p.accounts = map[string]*account{}
	}
	p.accounts[accountName] = ticket.account
	return ticket, nil
}

// GetUsage returns the resources that all accounts hold, each counted up to its limit.
func (p *Pool) GetUsage() Resources {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage
}

// grantSlots requires p.mutex. It skips an account that is at its own limit, but stops at one that
// waits for the pool, so that small requests cannot starve a large one.
func (p *Pool) grantSlots() {
	for index := 0; index < len(p.queue); {
		next := p.queue[index]
		first := next.waiters[0]
		if !next.usage.canStartWork(first.slotCount, p.AccountLimit) {
			index++
			continue
		}
		if !p.usage.canStartWork(first.slotCount, p.TotalLimit) {
			return
		}
		next.usage.Slots += first.slotCount
		p.usage.Slots += first.slotCount
		close(first.granted)
		p.queue = slices.Delete(p.queue, index, index+1)
		if next.waiters = next.waiters[1:]; len(next.waiters) > 0 {
			p.queue = append(p.queue, next)
		}
	}
}

// AcquireSlots releases the ticket's slots and waits for slotCount, which must not exceed the account limit.
func (t *Ticket) AcquireSlots(ctx context.Context, slotCount int) error {
	p, pending := t.pool, &waiter{slotCount, make(chan struct{})}
	p.mutex.Lock()
	if t.account.waiters = append(t.account.waiters, pending); len(t.account.waiters) == 1 {
		p.queue = append(p.queue, t.account)
	}
	p.mutex.Unlock()
	t.ReleaseSlots()
	select {
	case <-pending.granted:
	case <-ctx.Done():
		if t.cancelWaiter(pending) {
			return ctx.Err()
		}
	}
	t.held.Slots = slotCount
	return nil
}

// cancelWaiter returns false if the slots have already been granted.
func (t *Ticket) cancelWaiter(pending *waiter) bool {
	p := t.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(t.account.waiters, pending)
	if index < 0 {
		return false
	}
	if t.account.waiters = slices.Delete(t.account.waiters, index, index+1); len(t.account.waiters) == 0 {
		p.queue = slices.DeleteFunc(p.queue, func(queued *account) bool { return queued == t.account })
	}
	p.grantSlots()
	return true
}

// ReleaseSlots ends the work on the request, or suspends it.
func (t *Ticket) ReleaseSlots() { t.changeUsage(Resources{Slots: -t.held.Slots}) }

// GetSlotCounts returns the slots that the ticket holds, and the limit of its account.
func (t *Ticket) GetSlotCounts() (held, limit int) { return t.held.Slots, t.pool.AccountLimit.Slots }

// Close releases everything.
func (t *Ticket) Close() {
	t.changeUsage(Resources{-t.held.Slots, -t.held.RequestBytes, -t.held.ResponseBytes})
}

func (t *Ticket) changeUsage(change Resources) {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	if t.addUsage(change); t.account.usage.RequestBytes == 0 {
		delete(t.pool.accounts, t.account.name)
	}
	t.pool.grantSlots()
}

// addUsage requires the pool's mutex.
func (t *Ticket) addUsage(change Resources) {
	t.held.add(change)
	// Concurrent responses can take an account far past its limit. The excess must not block other accounts.
	limit, previousBytes := t.pool.AccountLimit.ResponseBytes, t.account.usage.ResponseBytes
	t.account.usage.add(change)
	change.ResponseBytes = min(t.account.usage.ResponseBytes, limit) - min(previousBytes, limit)
	t.pool.usage.add(change)
}

// chargeRequestBytes requires the pool's mutex.
func (t *Ticket) chargeRequestBytes(byteCount int) error {
	p := t.pool
	if t.account.usage.RequestBytes+byteCount > p.AccountLimit.RequestBytes || p.usage.RequestBytes+byteCount > p.TotalLimit.RequestBytes {
		return ErrOverloaded
	}
	t.addUsage(Resources{RequestBytes: byteCount})
	return nil
}
