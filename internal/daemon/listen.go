package daemon

import "vasterline.dev/vasterline/internal/udpio"

// listenUDP is the udpio.ListenFunc of PoPs and controllers. They must start while one provider's address is missing.
func (p *process) listenUDP(options udpio.Options) ([]udpio.Conn, error) {
	for _, address := range options.Addresses {
		if address.Addr().IsValid() && ChooseListenAddress(address) != address {
			p.logger.Warn("the host lacks a listen address; it is used once it appears", "address", address.Addr())
		}
	}
	return udpio.ListenWithFreeBind(options)
}
