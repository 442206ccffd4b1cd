package vasterlinev1

// ListAPIEndpoints returns all API addresses of replicas. Consecutive ones differ in both replica and
// provider where possible, so that a client needs few attempts after either has failed.
func ListAPIEndpoints(replicas []*Replica) (endpoints []string) {
	for round, isComplete := 0, false; !isComplete; round++ {
		isComplete = true
		for index, replica := range replicas {
			if addresses := append([]string{replica.ApiAddress}, replica.OtherApiAddresses...); round < len(addresses) {
				endpoints, isComplete = append(endpoints, addresses[(index+round)%len(addresses)]), false
			}
		}
	}
	return endpoints
}
