package main

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"errors"
	"fmt"
	"os"
	"reflect"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"
)

const (
	wireGuardNodeCommand = "wireguard-node"
	wireGuardBasePort    = 51820
	// wireGuardMTU is the largest that fits in 1,500 bytes over IPv4.
	wireGuardMTU = 1440
)

func getWireGuardVersion(context.Context, *settings) (string, error) {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range info.Deps {
			if module.Path == "golang.zx2c4.com/wireguard" {
				return module.Version, nil
			}
		}
	}
	return "", errors.New("the binary has no version of the wireguard-go module")
}

// startWireGuard runs this program on each node, because the Go module is years newer than the
// packaged wireguard-go, which has no offloads.
func startWireGuard(_ context.Context, chain *chain, disableOffload bool) error {
	executable, err := os.Executable()
	for index := 0; index < nodeCount && err == nil; index++ {
		if err = chain.enableForwarding(index); err == nil {
			err = chain.startProcess(index, executable, wireGuardNodeCommand, fmt.Sprint("--index=", index), fmt.Sprint("--disable-offload=", disableOffload))
		}
	}
	return err
}

func newWireGuardNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: wireGuardNodeCommand, Hidden: true}
	index, disableOffload := command.Flags().Int("index", 0, ""), command.Flags().Bool("disable-offload", false, "")
	cobra.CheckErr(command.MarkFlagRequired("index"))
	command.RunE = func(*cobra.Command, []string) error {
		// One device per neighbor gives each direction its own reader goroutines.
		for _, hop := range listHops(*index) {
			if err := startWireGuardDevice(command.Context(), *index, hop, *disableOffload); err != nil {
				return err
			}
		}
		<-command.Context().Done()
		return nil
	}
	return command
}

func startWireGuardDevice(ctx context.Context, index int, hop hop, disableOffload bool) error {
	// The keys are fixed, because the tunnels never leave the benchmark's namespaces.
	getPrivateKey := func(index int) []byte { return bytes.Repeat([]byte{byte(index + 1)}, 32) }
	neighborKey, err := ecdh.X25519().NewPrivateKey(getPrivateKey(hop.neighborIndex))
	if err != nil {
		return err
	}
	name := fmt.Sprint("wg", hop.neighborIndex)
	tunDevice, err := tun.CreateTUN(name, wireGuardMTU)
	if err != nil {
		return err
	}
	bind := conn.NewStdNetBind()
	tunnel := device.NewDevice(tunDevice, bind, device.NewLogger(device.LogLevelError, name+": "))
	err = tunnel.IpcSet(fmt.Sprintf("private_key=%x\nlisten_port=%d\npublic_key=%x\nendpoint=%s:%d\nallowed_ip=%s\n",
		getPrivateKey(index), wireGuardBasePort+hop.neighborIndex, neighborKey.PublicKey().Bytes(),
		getUnderlayAddress(hop.neighborIndex), wireGuardBasePort+index, getSitePrefix(hop.edgeIndex)))
	if err = errors.Join(err, tunnel.Up()); err != nil {
		return err
	}
	if disableOffload {
		// wireguard-go has no setting for this. Without GSO, a veth device delivers no GRO batch either.
		*(*bool)(reflect.ValueOf(bind).Elem().FieldByName("ipv4TxOffload").Addr().UnsafePointer()) = false
	}
	_, err = runCommand(ctx, "", fmt.Sprintf("link set %[1]s txqueuelen 2000 up\nroute add %[2]s dev %[1]s", name, getSitePrefix(hop.edgeIndex)), "ip", "-batch", "-")
	return err
}
