package main

import (
	"math/bits"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// The sequential model follows docs/reference/ticketing.md. A group has 4 wallets and 2 events. An event has the sections a
// (seats 0 to 2) and b (3 to 5), and after addSection c (6 and 7). Each section is one row.
const (
	seatFree = iota
	seatHeld
	seatSold
)

var seatPrices = [8]int64{20, 20, 20, 10, 10, 10, 5, 5}
var sectionMasks = map[string]uint8{"a": 0x07, "b": 0x38, "c": 0xc0}

type seatState struct {
	claimId              uint64
	expiresAt            int64
	status, payer, owner uint8
}

type eventState struct {
	seats                                  [8]seatState
	existingMask                           uint8
	cancelled                              bool
	maxSeatsPerFan                         int
	maxClaimId                             uint64
	saleStartsAt, holdTimeoutMs, minTimeMs int64
}

type groupState struct {
	balances  [4]int64
	hasWallet [4]bool
	events    [2]eventState
}

func parseClaimId(text string) uint64 {
	id, _ := strconv.ParseUint(text, 16, 64)
	return id
}

func createSeatMask(seats []int) (mask uint8) {
	for _, seat := range seats {
		mask |= 1 << seat
	}
	return
}

func computeCost(mask uint8) (cents int64) {
	for seat, price := range seatPrices {
		cents += int64(mask>>seat&1) * price
	}
	return
}

// findSeats returns the seats with status that belong to claimId, or to any claim if claimId is 0.
func (event *eventState) findSeats(status uint8, claimId uint64) (mask uint8, found seatState) {
	for index, seat := range event.seats {
		if seat.status == status && (claimId == 0 || seat.claimId == claimId) {
			mask, found = mask|1<<index, seat
		}
	}
	return mask & event.existingMask, found
}

func (event *eventState) setSeats(mask uint8, seat seatState) {
	for index := range event.seats {
		if mask>>index&1 == 1 {
			event.seats[index] = seat
		}
	}
}

func (event *eventState) exceedsFanLimit(fan uint8, mask uint8) bool {
	for index, seat := range event.seats {
		if seat.status != seatFree && seat.owner == fan {
			mask |= 1 << index
		}
	}
	return event.maxSeatsPerFan != 0 && bits.OnesCount8(mask) > event.maxSeatsPerFan
}

// observeTime requires that the request can have seen a time from minMs to maxMs, and raises the event's least time.
func (event *eventState) observeTime(request *Request, minMs, maxMs int64) bool {
	minMs = max(minMs, event.minTimeMs)
	if max(minMs, request.StartMs-*clockToleranceMs) > min(maxMs, request.EndMs+*clockToleranceMs) {
		return false
	}
	event.minTimeMs = minMs
	return true
}

func (event *eventState) selectSeats(arguments *Arguments) (mask uint8, rejection string) {
	freeMask, _ := event.findSeats(seatFree, 0)
	acceptsPrice := func(seat int) bool {
		return arguments.MaxPriceCents == 0 || seatPrices[seat] <= arguments.MaxPriceCents
	}
	if arguments.Quantity == 0 {
		for _, seat := range arguments.Seats {
			if freeMask>>seat&1 == 0 {
				return 0, "SEAT_UNAVAILABLE"
			} else if !acceptsPrice(seat) {
				return 0, "PRICE_EXCEEDED"
			}
		}
		return createSeatMask(arguments.Seats), ""
	}
	if name, isNamed := arguments.Section.(string); isNamed {
		if sectionMasks[name]&event.existingMask == 0 {
			return 0, "SECTION_NOT_FOUND"
		}
		freeMask &= sectionMasks[name]
	}
	for first := 0; first+arguments.Quantity <= 8; first++ {
		if mask = (1<<arguments.Quantity - 1) << first; first%3+arguments.Quantity <= 3 && mask&freeMask == mask && acceptsPrice(first) {
			return mask, ""
		}
	}
	return 0, "SOLD_OUT"
}

const maxTimeMs = 1 << 60

func (state *groupState) applyRequest(request *Request) bool {
	arguments, answer := request.Arguments, request.Answer
	event := &state.events[arguments.EventId%10]
	fan, sender, recipient := uint8(arguments.FanId%10), uint8(arguments.FromFanId%10), uint8(arguments.ToFanId%10)
	isOk := answer.Status == "OK"
	if isOk && isClaim(request) {
		if getClaimId(request) <= event.maxClaimId {
			return false
		}
		event.maxClaimId = getClaimId(request)
	}
	paySeats := func(mask uint8) bool {
		if state.balances[fan] < computeCost(mask) {
			return answer.Status == "INSUFFICIENT_FUNDS"
		}
		state.balances[fan] -= computeCost(mask)
		event.setSeats(mask, seatState{parseClaimId(answer.OrderId), 0, seatSold, fan, fan})
		return isOk && createSeatMask(answer.Seats) == mask && answer.TotalCents == computeCost(mask)
	}
	switch request.Function {
	case "addSection", "cancelEvent", "purchaseSeats", "holdSeats", "getAvailability", "getSeatMap":
		if event.existingMask == 0 {
			return answer.Status == "EVENT_NOT_FOUND"
		}
	}
	switch request.Function {
	case "createEvent":
		if event.existingMask != 0 {
			return answer.Status == "EVENT_EXISTS"
		}
		*event = eventState{existingMask: 0x3f, maxSeatsPerFan: arguments.MaxSeatsPerFan, saleStartsAt: arguments.SaleStartsAt, holdTimeoutMs: arguments.HoldTimeoutMs}
		return isOk && answer.SeatCount == 6
	case "addSection":
		if event.cancelled {
			return answer.Status == "SALE_NOT_OPEN"
		} else if event.existingMask == 0xff {
			return answer.Status == "SECTION_EXISTS"
		}
		event.existingMask = 0xff
		return isOk && answer.SeatCount == 8
	case "cancelEvent":
		event.cancelled = true
		return isOk
	case "depositFunds":
		state.balances[fan] += arguments.AmountCents
		state.hasWallet[fan] = true
		return isOk && answer.BalanceCents == state.balances[fan]
	case "getWallet":
		if !state.hasWallet[fan] {
			return answer.Status == "WALLET_NOT_FOUND"
		}
		return isOk && answer.BalanceCents == state.balances[fan]
	case "exportPartitions:wallets":
		if !state.hasWallet[fan] || len(answer.Rows) != 1 {
			return !state.hasWallet[fan] && len(answer.Rows) == 0
		}
		var refundableCents int64
		for _, event := range state.events {
			for index, seat := range event.seats {
				if seat.status == seatSold && seat.payer == fan {
					refundableCents += seatPrices[index]
				}
			}
		}
		return answer.Rows[0].BalanceCents == state.balances[fan] && answer.Rows[0].RefundableCents == refundableCents
	case "exportPartitions:holds":
		heldMask, _ := event.findSeats(seatHeld, 0)
		for _, row := range answer.Rows {
			mask, _ := event.findSeats(seatHeld, parseClaimId(row.HoldId))
			if mask != createSeatMask(row.Seats) {
				return false
			}
			heldMask ^= mask
		}
		return heldMask == 0
	case "transferFunds":
		if state.balances[sender] < arguments.AmountCents {
			return answer.Status == "INSUFFICIENT_FUNDS"
		}
		state.balances[sender] -= arguments.AmountCents
		state.balances[recipient] += arguments.AmountCents
		state.hasWallet[recipient] = true
		return isOk
	case "purchaseSeats", "holdSeats":
		if answer.Status == "SALE_NOT_OPEN" {
			return event.cancelled || event.observeTime(request, 0, event.saleStartsAt-1)
		} else if event.cancelled || !event.observeTime(request, event.saleStartsAt, maxTimeMs) {
			return false
		}
		mask, rejection := event.selectSeats(arguments)
		if rejection != "" {
			return answer.Status == rejection
		} else if event.exceedsFanLimit(fan, mask) {
			return answer.Status == "FAN_LIMIT_EXCEEDED"
		} else if request.Function == "purchaseSeats" {
			return paySeats(mask)
		}
		event.setSeats(mask, seatState{parseClaimId(answer.HoldId), answer.ExpiresAt, seatHeld, fan, fan})
		timeMs := answer.ExpiresAt - event.holdTimeoutMs
		return isOk && createSeatMask(answer.Seats) == mask && event.observeTime(request, timeMs, timeMs)
	case "checkoutHold", "releaseHold":
		mask, seat := event.findSeats(seatHeld, parseClaimId(arguments.HoldId))
		if mask == 0 || seat.owner != fan {
			return answer.Status == "HOLD_NOT_FOUND"
		} else if answer.Status == "HOLD_NOT_FOUND" {
			return event.observeTime(request, seat.expiresAt, maxTimeMs)
		} else if !event.observeTime(request, 0, seat.expiresAt-1) {
			return false
		} else if request.Function == "releaseHold" {
			event.setSeats(mask, seatState{})
			return isOk
		} else if event.cancelled {
			return answer.Status == "SALE_NOT_OPEN"
		}
		return paySeats(mask)
	case "scheduled:expireHold":
		mask, seat := event.findSeats(seatHeld, parseClaimId(arguments.HoldId))
		event.setSeats(mask, seatState{})
		return mask != 0 && (event.cancelled || event.observeTime(request, seat.expiresAt, maxTimeMs))
	case "scheduled:refundOrder":
		mask, seat := event.findSeats(seatSold, parseClaimId(arguments.OrderId))
		state.balances[seat.payer] += computeCost(mask)
		event.setSeats(mask, seatState{})
		return mask != 0 && event.cancelled
	case "getOrder":
		mask, seat := event.findSeats(seatSold, parseClaimId(arguments.OrderId))
		if mask == 0 {
			return isOk && answer.Refunded
		}
		return isOk && !answer.Refunded && createSeatMask(answer.Seats) == mask && answer.TotalCents == computeCost(mask) &&
			uint8(answer.PayerFanId%10) == seat.payer && uint8(answer.OwnerFanId%10) == seat.owner
	case "refundOrder", "transferOrder":
		mask, seat := event.findSeats(seatSold, parseClaimId(arguments.OrderId))
		if mask == 0 {
			return answer.Status == "ALREADY_REFUNDED"
		} else if request.Function == "refundOrder" {
			state.balances[seat.payer] += computeCost(mask)
			event.setSeats(mask, seatState{})
			return isOk && answer.RefundedCents == computeCost(mask)
		} else if seat.owner != sender {
			return answer.Status == "NOT_OWNER"
		} else if event.exceedsFanLimit(recipient, mask) {
			return answer.Status == "FAN_LIMIT_EXCEEDED"
		}
		seat.owner = recipient
		event.setSeats(mask, seat)
		return isOk
	case "getAvailability", "getSeatMap":
		heldMask, _ := event.findSeats(seatHeld, 0)
		soldMask, _ := event.findSeats(seatSold, 0)
		if request.Function == "getSeatMap" {
			pageMask := event.existingMask
			if name, isNamed := arguments.Section.(string); isNamed {
				if pageMask &= sectionMasks[name]; pageMask == 0 {
					return answer.Status == "SECTION_NOT_FOUND"
				}
			}
			first := bits.TrailingZeros8(pageMask)
			return isOk && answer.FirstSeat == first && answer.SeatCount == bits.OnesCount8(pageMask) &&
				answer.HeldBitmap[0] == heldMask&pageMask>>first && answer.SoldBitmap[0] == soldMask&pageMask>>first
		}
		return isOk && answer.HeldCount == bits.OnesCount8(heldMask) && answer.SoldCount == bits.OnesCount8(soldMask) &&
			answer.FreeCount == bits.OnesCount8(event.existingMask)-answer.HeldCount-answer.SoldCount && answer.RevenueCents == computeCost(soldMask)
	case "exportedOrder":
		order := answer.Rows[0]
		mask, seat := state.events[order.EventId%10].findSeats(seatSold, parseClaimId(order.OrderId))
		return mask == createSeatMask(order.Seats) && seat.owner == fan && order.TotalCents == computeCost(mask)
	case "exportedSeat":
		unlisted := *event
		for _, order := range answer.Rows {
			if order.EventId%10 == arguments.EventId {
				mask, _ := unlisted.findSeats(seatSold, parseClaimId(order.OrderId))
				unlisted.setSeats(mask, seatState{})
			}
		}
		seat := unlisted.seats[answer.FirstSeat]
		return seat.status != seatSold || seat.owner != fan
	case "listOrders", "exportPartitions:fanOrders":
		unlisted := state.events
		orders := answer.Orders
		if request.Function != "listOrders" {
			orders = answer.Rows
		}
		for _, order := range orders {
			mask, seat := unlisted[order.EventId%10].findSeats(seatSold, parseClaimId(order.OrderId))
			if mask != createSeatMask(order.Seats) || seat.owner != fan || order.TotalCents != computeCost(mask) {
				return false
			}
			unlisted[order.EventId%10].setSeats(mask, seatState{})
		}
		for _, event := range unlisted {
			for _, seat := range event.seats {
				if seat.status == seatSold && seat.owner == fan {
					return false
				}
			}
		}
		return isOk
	}
	panic("function=" + request.Function + " has no model")
}

// createScheduledRequests returns the expiry of each hold that no client ended, and the refund of each order of a
// cancelled event that no client refunded. Each must take effect before the final reads.
func createScheduledRequests(requests []*Request) (scheduled []*Request) {
	type claim struct {
		eventId int64
		id      string
	}
	endedClaims, cancelStarts := map[claim]bool{}, map[int64]int64{}
	for _, request := range requests {
		if request.Answer.Status != "OK" {
			continue
		}
		switch eventId := request.Arguments.EventId; request.Function {
		case "checkoutHold", "releaseHold":
			endedClaims[claim{eventId, request.Arguments.HoldId}] = true
		case "refundOrder":
			endedClaims[claim{eventId, request.Arguments.OrderId}] = true
		case "cancelEvent":
			if start, found := cancelStarts[eventId]; !found || request.Start < start {
				cancelStarts[eventId] = request.Start
			}
		}
	}
	for _, request := range requests {
		eventId, answer := request.Arguments.EventId, request.Answer
		cancelStart, isCancelled := cancelStarts[eventId]
		call := Call{End: finalStateStart, EndMs: maxTimeMs, Arguments: &Arguments{EventId: eventId, HoldId: answer.HoldId, OrderId: answer.OrderId}, Answer: &Answer{}}
		if request.Function == "holdSeats" && answer.Status == "OK" && !endedClaims[claim{eventId, answer.HoldId}] {
			call.Function, call.Start = "scheduled:expireHold", request.Start+(answer.ExpiresAt-request.StartMs-*clockToleranceMs-2)*1e6
			if isCancelled {
				call.Start = min(call.Start, cancelStart)
			}
		} else if request.Id != "" && answer.OrderId != "" && isCancelled && !endedClaims[claim{eventId, answer.OrderId}] {
			call.Function, call.Start = "scheduled:refundOrder", cancelStart
		} else {
			continue
		}
		call.Start = min(max(call.Start, request.Start), finalStateStart)
		scheduled = append(scheduled, &Request{Call: call})
	}
	return
}

// splitOrderExports replaces each export of fanOrders by independent reads, since a page ends before any lent row. Each exported order
// must exist at some time during the export, and each seat must at some time be in no other order of that fan.
func splitOrderExports(operations []porcupine.Operation) (split []porcupine.Operation) {
	for _, operation := range operations {
		export := operation.Input.(*Request)
		if export.Function != "exportPartitions:fanOrders" {
			split = append(split, operation)
			continue
		}
		addRead := func(function string, eventIndex int, answer Answer) {
			call := export.Call
			call.Function, call.Answer = function, &answer
			call.Arguments = &Arguments{FanId: export.Arguments.FanId, EventId: int64(eventIndex)}
			operation.Input = &Request{Call: call}
			split = append(split, operation)
		}
		for index := range export.Answer.Rows {
			addRead("exportedOrder", 0, Answer{Rows: export.Answer.Rows[index : index+1]})
		}
		for eventIndex, event := range (groupState{}).events {
			for seatIndex := range event.seats {
				addRead("exportedSeat", eventIndex, Answer{Rows: export.Answer.Rows, FirstSeat: seatIndex})
			}
		}
	}
	return
}

func checkTicketing(requests []*Request) {
	model := porcupine.Model{
		Init: func() any { return groupState{} },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(groupState)
			if !next.applyRequest(input.(*Request)) {
				return false, state
			}
			return true, next
		},
	}
	requestsByGroup, indeterminateGroups := map[int][]*Request{}, map[int]bool{}
	for _, request := range requests {
		if request.Group > 0 && request.Answer != nil {
			requestsByGroup[request.Group] = append(requestsByGroup[request.Group], request)
		} else if request.Id != "" && request.hasUnknownCall && request.Answer == nil {
			indeterminateGroups[request.Group] = true
		}
	}
	var lock sync.Mutex
	var tasks sync.WaitGroup
	permits := make(chan bool, 4)
	for group, groupRequests := range requestsByGroup {
		if indeterminateGroups[group] {
			lock.Lock()
			counts["porcupine.skippedGroups"]++
			lock.Unlock()
			continue
		}
		permits <- true
		tasks.Add(1)
		go func(group int, groupRequests []*Request) {
			defer func() { <-permits; tasks.Done() }()
			groupRequests = append(groupRequests, createScheduledRequests(groupRequests)...)
			sort.Slice(groupRequests, func(a, b int) bool { return groupRequests[a].Start < groupRequests[b].Start })
			var operations []porcupine.Operation
			for _, request := range groupRequests {
				operations = append(operations, porcupine.Operation{Input: request, Call: request.Start, Return: request.End})
			}
			result := porcupine.CheckOperationsTimeout(model, operations, 3*time.Second)
			isSplit := false
			if result == porcupine.Illegal {
				isSplit = porcupine.CheckOperationsTimeout(model, splitOrderExports(operations), 10*time.Second) == porcupine.Ok
			}
			lock.Lock()
			defer lock.Unlock()
			if isSplit {
				counts["porcupine.groupsWithSplitExports"]++
				result = porcupine.Ok
			}
			switch result {
			case porcupine.Ok:
				counts["porcupine.linearizableGroups"]++
				counts["porcupine.operations"] += len(operations)
				for _, request := range groupRequests {
					coverage[request.Function+"."+request.Answer.Status]++
				}
			case porcupine.Unknown:
				counts["porcupine.timedOutGroups"]++
			case porcupine.Illegal:
				reportViolation("notLinearizable", "group=%d operationCount=%d", group, len(operations))
			}
		}(group, groupRequests)
	}
	tasks.Wait()
}
