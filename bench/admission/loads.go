package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/api/vasterline/v1/vasterlinev1connect"
)

// load is a number of clients that each repeat sendRequest, which returns the outcome.
type load struct {
	siteCount, clientCount int
	sendRequest            func(context.Context, *cluster) string
}

var loads = map[string]load{
	"oversized": {0, 1, newEmptyRuleSender(30e6)},
	"dense":     {0, 16, newEmptyRuleSender(1e6)},
	"policies":  {1_000, 16, newPolicySender(1_000, 57)}, // 461 KB
	"writes":    {0, 64, newPolicySender(1, 0)},
	"watchers":  {90_000, 100, openStalledWatch},
}

// newPolicyPut returns a valid policy that differs from every earlier one.
func newPolicyPut(tenant string, ruleCount, sitesPerRule int) *vasterlinev1.Operation {
	policy := &vasterlinev1.Policy{Name: tenant, Tenant: tenant}
	offset := time.Now().Nanosecond()
	for ruleIndex := range ruleCount {
		rule := &vasterlinev1.Rule{Deny: true}
		for index := range sitesPerRule {
			rule.SourceSites = append(rule.SourceSites, formatSiteName((offset+ruleIndex+index)%ruleCount))
		}
		policy.Rules = append(policy.Rules, rule)
	}
	policy.Rules[0].Name = rand.Text()
	return vasterlinev1.NewPut(policy)
}

func newPolicySender(ruleCount, sitesPerRule int) func(context.Context, *cluster) string {
	return func(ctx context.Context, c *cluster) string {
		_, err := c.clients[loadTenant].Apply(ctx, newPolicyPut(loadTenant, ruleCount, sitesPerRule))
		return client.Classify(err).String()
	}
}

func newEmptyRuleSender(byteCount int) func(context.Context, *cluster) string {
	body := `{"operations":[{"put":{"policy":{"name":"load","tenant":"load","rules":[{}` + strings.Repeat(",{}", byteCount/3) + `]}}}]}`
	return func(ctx context.Context, c *cluster) string {
		header := http.Header{"Authorization": {"Bearer " + c.secrets[loadTenant]}, "Content-Type": {"application/json"}}
		return c.postRequest(ctx, vasterlinev1connect.ConfigServiceApplyProcedure, header, body, func() {})
	}
}

// openStalledWatch never reads the response.
func openStalledWatch(ctx context.Context, c *cluster) string {
	header := http.Header{"Authorization": {"Bearer " + c.secrets[viewer]}, "Content-Type": {"application/connect+json"}}
	return c.postRequest(ctx, vasterlinev1connect.ConfigServiceWatchProcedure, header, "\x00\x00\x00\x00\x02{}", func() { <-ctx.Done() })
}

// postRequest uses a new connection, which stays open until holdResponse returns.
func (c *cluster) postRequest(ctx context.Context, procedure string, header http.Header, body string, holdResponse func()) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.profile.Endpoints[0]+procedure, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	request.Header = header
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.profile.CACertificate)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "disconnected"
	}
	defer response.Body.Close()
	holdResponse()
	return strconv.Itoa(response.StatusCode)
}
