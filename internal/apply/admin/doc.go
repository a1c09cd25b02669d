// Package admin implements the operators' commands on a subscriber's store, such as skip, resync and the inspection of a position.
package admin
