/*
 * One frame group, and the faults that split it. README.md maps the model to the code.
 *
 * Receiver 0 has a slot for each of the two frames, and receiver 1 has one slot. A command covers
 * one frame or both. The leader checks only its first frame, so the log must check each.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif

#include "common.pml"

mtype = { UNDECIDED, SAVED, RELEASED, DROPPED };             /* Frames. */
mtype = { EMPTY, BUILDING, COMPLETE, DELIVERED, FINISHED };  /* Slots. */
mtype = { NO_COMMAND, ASSIGN, SAVE, RELEASE };               /* Commands. */

typedef FrameRecord {
  mtype state = UNDECIDED;
  byte run_id;
  byte owner = NONE;
  byte attempt;  /* The open attempt, or 0. */
  byte attempt_count
};
/* A receiver's slots, or a view or report of them. The arrays are indexed by frame. */
typedef Slots {
  byte number;  /* The assignment count, or in a report the credit limit. */
  mtype states[2] = EMPTY;
  byte attempts[2]
};
typedef Command {
  mtype type = NO_COMMAND;
  byte receiver;
  byte run_id;
  byte first;
  byte last;
  byte number;
  byte credit_limit;
  byte attempts[2]
};
FrameRecord frames[2];
byte assignment_counts[2];
Slots views[2];
bool is_view_in_flight[2];
Slots nodes[2];
Slots reports[2];
bool is_lost[2];
/* The leader's uncommitted command, and one of a deposed leader, which may commit at any time. */
Command commands[2];
#define proposal commands[0]
#define deposed_proposal commands[1]
bool is_delivered[2];
hidden byte frame_index;

#define get_slot_count(r) (2 - r)
#define is_slot_used(r, f) (nodes[r].states[f] != EMPTY && nodes[r].states[f] != FINISHED)
#define get_credit_limit(r) \
  (nodes[r].number + get_slot_count(r) - is_slot_used(r, 0) - is_slot_used(r, 1))

/* ---- The log ---- */

#define is_assignable(f) (frames[f].state == UNDECIDED && frames[f].owner == NONE)
#define has_credit(r, number, credit_limit)                           \
  (number == assignment_counts[r] + 1 && number <= credit_limit && \
   (frames[0].owner == r) + (frames[1].owner == r) < get_slot_count(r))
#define is_open_attempt(f, a) (a != 0 && frames[f].attempt == a)
#define is_saved_at(f, r) (frames[f].state == SAVED && frames[f].owner == r)

#ifdef BUG_RANGE_CHECKS_CREDIT_ONCE
#define is_credit_checked(c) (frame_index > c.first)
#else
#define is_credit_checked(c) false
#endif
#ifdef BUG_RANGE_CHECKS_ATTEMPT_ONCE
#define is_attempt_checked(c) (frame_index > c.first && frames[c.first].state == SAVED)
#else
#define is_attempt_checked(c) false
#endif

inline end_attempt(f) {
  frames[f].owner = NONE;
  frames[f].attempt = 0
}

inline clear_command(c) {
  c.type = NO_COMMAND;
  c.receiver = 0;
  c.run_id = 0;
  c.first = 0;
  c.last = 0;
  c.number = 0;
  c.credit_limit = 0;
  c.attempts[0] = 0;
  c.attempts[1] = 0
}

inline apply_command(c) {
  for (frame_index : c.first .. c.last) {
    if
    :: c.type == ASSIGN && is_assignable(frame_index) &&
           frames[frame_index].run_id == c.run_id &&
           (is_credit_checked(c) ||
            has_credit(c.receiver, c.number + frame_index - c.first, c.credit_limit)) ->
      assignment_counts[c.receiver]++;
      check_credit(assignment_counts[c.receiver] <= get_credit_limit(c.receiver));
      frames[frame_index].owner = c.receiver;
      frames[frame_index].attempt_count++;
      frames[frame_index].attempt = frames[frame_index].attempt_count
    :: c.type == SAVE &&
           (is_attempt_checked(c) || is_open_attempt(frame_index, c.attempts[frame_index])) ->
      check_exactly_once(frames[frame_index].state == UNDECIDED &&
                         frames[frame_index].owner == c.receiver &&
                         nodes[c.receiver].states[frame_index] == COMPLETE);
      frames[frame_index].state = SAVED;
      frames[frame_index].attempt = 0
    :: c.type == RELEASE && is_saved_at(frame_index, c.receiver) ->
      check_durability(nodes[c.receiver].states[frame_index] == FINISHED);
      frames[frame_index].state = RELEASED;
      frames[frame_index].owner = NONE
    :: else
    fi
  }
  clear_command(c)
}

proctype run_log() {
end:
  do
  :: d_step { proposal.type != NO_COMMAND -> apply_command(proposal) }
  :: d_step { deposed_proposal.type != NO_COMMAND -> apply_command(deposed_proposal) }
  :: d_step { deposed_proposal.type != NO_COMMAND -> clear_command(deposed_proposal) }
  /* A failover. */
  :: d_step {
       can_inject_fault && proposal.type != NO_COMMAND ->
       fault_count++;
       deposed_proposal.type = proposal.type;
       deposed_proposal.receiver = proposal.receiver;
       deposed_proposal.run_id = proposal.run_id;
       deposed_proposal.first = proposal.first;
       deposed_proposal.last = proposal.last;
       deposed_proposal.number = proposal.number;
       deposed_proposal.credit_limit = proposal.credit_limit;
       deposed_proposal.attempts[0] = proposal.attempts[0];
       deposed_proposal.attempts[1] = proposal.attempts[1];
       clear_command(proposal)
     }
  /* A run boundary between the frames. */
  :: d_step {
       can_inject_fault && frames[1].state == UNDECIDED && frames[1].run_id == 0 ->
       fault_count++;
       frames[1].run_id = 1;
       end_attempt(1)
     }
  /* The loss of the receiver that can have the whole group. */
  :: d_step { can_inject_fault && !is_lost[0] -> fault_count++; is_lost[0] = true }
  od
}

/* The commands for single frames, which commit at once. */
proctype run_frame(byte f) {
end:
  do
  :: d_step {
       can_inject_fault && frames[f].state == UNDECIDED ->
       fault_count++;
       end_attempt(f);
       frames[f].state = DROPPED
     }
  :: d_step { can_inject_fault && frames[f].attempt != 0 -> fault_count++; end_attempt(f) }
  :: d_step { frames[f].attempt != 0 && is_lost[frames[f].owner] -> end_attempt(f) }
  od
}

/* ---- The leader ---- */

inline propose_command(new_type) {
  proposal.type = new_type;
  proposal.receiver = r;
  proposal.first = first;
  proposal.last = last
}

#define can_propose (proposal.type == NO_COMMAND)
#define has_status(expected) \
  (can_propose && reports[r].states[first] == expected && reports[r].states[last] == expected)

proctype run_leader(byte r; byte first; byte last) {
end:
  do
  :: d_step {
       can_propose && !is_lost[r] && is_assignable(first) &&
           has_credit(r, assignment_counts[r] + 1, reports[r].number) ->
       propose_command(ASSIGN);
       proposal.run_id = frames[first].run_id;
       proposal.number = assignment_counts[r] + 1;
       proposal.credit_limit = reports[r].number
     }
  :: d_step {
       has_status(COMPLETE) && is_open_attempt(first, reports[r].attempts[first]) ->
       propose_command(SAVE);
       proposal.attempts[first] = reports[r].attempts[first];
       proposal.attempts[last] = reports[r].attempts[last]
     }
  :: d_step { has_status(FINISHED) && is_saved_at(first, r) -> propose_command(RELEASE) }
  od
}

/* ---- The receivers ---- */

#define node nodes[r]
#define view views[r]
#define report reports[r]
#define get_listed_state(f) \
  (frames[f].owner != r -> EMPTY : (frames[f].state == SAVED -> DELIVERED : BUILDING))
#define get_listed_attempt(f) (frames[f].owner == r -> frames[f].attempt : 0)
#define is_listed(f) \
  (view.states[f] == get_listed_state(f) && view.attempts[f] == get_listed_attempt(f))
#define get_status(f) \
  ((node.states[f] == COMPLETE || node.states[f] == FINISHED) -> node.states[f] : EMPTY)
#define get_reported_attempt(f) (node.states[f] == COMPLETE -> node.attempts[f] : 0)
#define is_reported(f) \
  (report.states[f] == get_status(f) && report.attempts[f] == get_reported_attempt(f))

/* A report may be delayed for any time, so it can cover several releases. */
#ifdef BUG_RELEASE_AWAITS_WHOLE_GROUP
#define can_report (r == 1 || (node.states[0] == FINISHED) == (node.states[1] == FINISHED))
#else
#define can_report true
#endif

inline apply_view() {
  node.number = view.number;
  for (frame_index : 0 .. 1) {
    if
    :: view.states[frame_index] == DELIVERED && node.states[frame_index] == COMPLETE ->
      check_exactly_once(frames[frame_index].state == SAVED && !is_delivered[frame_index]);
      is_delivered[frame_index] = true;
      node.states[frame_index] = DELIVERED;
      node.attempts[frame_index] = 0
    :: view.states[frame_index] == EMPTY ||
           (view.states[frame_index] == BUILDING &&
            view.attempts[frame_index] != node.attempts[frame_index]) ->
      check_credit(node.states[frame_index] != DELIVERED);
      node.states[frame_index] = view.states[frame_index];
      node.attempts[frame_index] = view.attempts[frame_index]
    :: else
    fi
  }
  frame_index = 0
}

#define advance_slot(f, from, to) \
  d_step { !is_lost[r] && node.states[f] == from -> node.states[f] = to }

proctype run_receiver(byte r) {
end:
  do
  :: d_step {
       !is_lost[r] && !(view.number == assignment_counts[r] && is_listed(0) && is_listed(1)) ->
       view.number = assignment_counts[r];
       for (frame_index : 0 .. 1) {
         view.states[frame_index] = get_listed_state(frame_index);
         view.attempts[frame_index] = get_listed_attempt(frame_index)
       }
       is_view_in_flight[r] = true
     }
  :: d_step { !is_lost[r] && is_view_in_flight[r] -> is_view_in_flight[r] = false; apply_view() }
  :: d_step {
       !is_lost[r] && can_report &&
           !(report.number == get_credit_limit(r) && is_reported(0) && is_reported(1)) ->
       report.number = get_credit_limit(r);
       for (frame_index : 0 .. 1) {
         report.states[frame_index] = get_status(frame_index);
         report.attempts[frame_index] = get_reported_attempt(frame_index)
       }
       frame_index = 0
     }
  :: advance_slot(0, BUILDING, COMPLETE)
  :: advance_slot(1, BUILDING, COMPLETE)
  :: advance_slot(0, DELIVERED, FINISHED)
  :: advance_slot(1, DELIVERED, FINISHED)
  od
}

/* backups.pml follows the saved frames of a lost receiver. */
#define is_finished(f) \
  (frames[f].state == DROPPED || frames[f].state == RELEASED || (is_saved_at(f, 0) && is_lost[0]))

init {
  byte r;
  atomic {
    run run_log();
    for (r : 0 .. 1) {
      run run_frame(r);
      run run_receiver(r);
      run run_leader(r, 0, 0);
      run run_leader(r, 1, 1);
      run run_leader(r, 0, 1)
    }
    r = 0
  }
  timeout;
  check_progress(is_finished(0) && is_finished(1))
}
