package router

import "pgfanout/internal/publication"

// maxInterestCount limits the interests that an interestCache remembers beyond the routes of its filter.
const maxInterestCount = 512

// interestCache outlasts the routes, of which a filter keeps few if there are many streams.
type interestCache struct {
	filter    *publication.Filter
	version   int
	interests map[groupKey]publication.Interest
}

func newInterestCache(filter *publication.Filter) interestCache {
	return interestCache{filter: filter, interests: map[groupKey]publication.Interest{}}
}

func (c *interestCache) isOutdated() bool { return c.filter.GetInterestVersion() != c.version }

// dropOutdated reports whether it has discarded the interests.
func (c *interestCache) dropOutdated() bool {
	if !c.isOutdated() {
		return false
	}
	c.version = c.filter.GetInterestVersion()
	clear(c.interests)
	return true
}

// getInterest must be called between entries.
func (c *interestCache) getInterest(key groupKey) publication.Interest {
	interest, isKnown := c.interests[key]
	if !isKnown {
		if interest, isKnown = c.filter.GetInterest(key.table, key.kind); isKnown && len(c.interests) < maxInterestCount {
			c.interests[key] = interest
		}
	}
	return interest
}
