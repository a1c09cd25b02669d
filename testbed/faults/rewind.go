package faults

import (
	"context"
	"errors"
	"regexp"
	"time"
)

// maxRewindCommandDuration is the longest time after which the first `resync --rewind` is killed.
const maxRewindCommandDuration = 300 * time.Millisecond

// rewindRefusalPattern matches the documented causes for which a rewind lacks its proof.
var rewindRefusalPattern = regexp.MustCompile("changed the schema or the publications|does not have the subscriber's last transaction|" +
	"the change log starts at|slot was dropped or replaced|has not finished its initial copy")

// keptRowsStopPattern matches the documented stops of a rewind that must copy the whole of a table with kept rows, or whose table has lost a partition.
var keptRowsStopPattern = regexp.MustCompile(`table history\.event: (it is not copied automatically|` +
	`.*keeps the rows of a partition that was removed meanwhile|rows that the subscriber would keep were inserted)`)

// rewindSubscriber repairs a loss with `resync --rewind`, and disturbs the command and the copy. It returns false if the command refuses.
func (a *actor) rewindSubscriber(index int) (isRewound bool, err error) {
	subscriber := a.Subscribers[index]
	arguments := []string{"resync", subscriber.Name, "--rewind"}
	killCtx, cancel := context.WithTimeout(a.ctx, time.Duration(a.random.Int64N(int64(maxRewindCommandDuration))))
	defer cancel()
	if a.tryCommand(killCtx, arguments...) != nil && killCtx.Err() != nil {
		a.countEffect("rewind command was killed")
	}
	var refusal error
	err = a.waitUntil(a.ctx, func(ctx context.Context) error {
		err := a.tryCommand(ctx, arguments...)
		if err != nil && rewindRefusalPattern.MatchString(err.Error()) {
			refusal, err = err, nil
		}
		return err
	})
	if refusal != nil {
		a.logf("  %v", refusal)
		a.countEffect("rewind was refused")
	}
	if refusal != nil || err != nil {
		return false, err
	}
	a.countEffect("subscriber was rewound")
	a.isRewound[index] = true
	return true, errors.Join(subscriber.Applier.Start(), a.interruptCopy(index))
}
