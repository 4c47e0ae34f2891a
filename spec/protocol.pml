/*
 * Credit, commit, reassignment and failover. README.md maps the model to the code.
 *
 * Two frames, two receivers with one slot each, and one sender that stands for all. Every step is
 * atomic, and enabled only if it changes something, so a run ends when the protocol is quiescent.
 * A macro BUG_* replaces one rule by a wrong one.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif
#define FRAME_COUNT 2
#define RECEIVER_COUNT 2

#include "common.pml"

mtype = { UNDECIDED, SAVED, RELEASED, DROPPED };                      /* Frames. */
mtype = { EMPTY, MISSING, BUILDING, COMPLETE, RECOVERED, DELIVERED, FINISHED };  /* Slots. */
mtype = { NO_COMMAND, ASSIGN, REFETCH, REVOKE, SAVE, DROP, RELEASE }; /* Commands. */

/* ---- The committed state ---- */

typedef FrameRecord {
  mtype state = UNDECIDED;
  byte owner = NONE;
  byte attempt;        /* The open attempt, or 0. */
  byte attempt_count   /* Makes attempts unique, as log positions do. */
};
typedef ReceiverRecord {
  byte incarnation = 1;
  byte assignment_count;
  byte frame = NONE
};
FrameRecord frames[FRAME_COUNT];
ReceiverRecord receivers[RECEIVER_COUNT];

/* ---- Messages: each may be delayed, or replaced by a later one ---- */

typedef View {
  byte incarnation = 1;
  byte assignment_count;
  byte frame = NONE;
  byte attempt;
  bool is_saved
};
typedef Report {
  byte incarnation;  /* 0 if the leader has no report. */
  byte credit_limit;
  mtype status = EMPTY;
  byte frame = NONE;
  byte attempt
};
typedef Command {
  mtype type = NO_COMMAND;
  byte frame;
  byte receiver;
  byte incarnation;
  byte attempt;
  byte number;
  byte credit_limit
};
View views[RECEIVER_COUNT];
bool is_view_in_flight[RECEIVER_COUNT];
Report reports[RECEIVER_COUNT];
/* The leader's uncommitted command, and one of a deposed leader, which may commit at any time. */
Command commands[2];
#define proposal commands[0]
#define deposed_proposal commands[1]

/* ---- The nodes ---- */

typedef ReceiverProcess {
  byte incarnation = 1;  /* The one that this process has, or gets when it registers. */
  bool has_view = true;
  byte assignment_count;
  mtype state = EMPTY;
  byte frame = NONE;
  byte attempt;
  bool is_possible_redelivery
};
typedef Piece {
  bool is_held = true;
  bool is_sent;
  bool is_recovered;  /* An earlier process had it, and may have sent it. */
  bool is_reported_dropped
};
ReceiverProcess nodes[RECEIVER_COUNT];
Piece pieces[FRAME_COUNT];

/* History, for the assertions only. */
byte delivery_receiver[FRAME_COUNT] = NONE;
bool is_reconstructed[FRAME_COUNT];

#define get_free_slot_count(r) ((nodes[r].state == EMPTY || nodes[r].state == FINISHED) -> 1 : 0)
#define get_credit_limit(r) (nodes[r].assignment_count + get_free_slot_count(r))

#include "scheduler.pml"
#include "nodes.pml"

init {
  byte index;
  atomic {
    run run_log();
    for (index : 0 .. RECEIVER_COUNT - 1) {
      run run_leader(index);
      run run_receiver(index)
    }
    for (index : 0 .. FRAME_COUNT - 1) {
      run run_sender(index)
    }
    index = 0
  }
  timeout;
  d_step {
    for (index : 0 .. FRAME_COUNT - 1) {
      check_progress(frames[index].state == DROPPED ||
                     (frames[index].state == RELEASED && is_reconstructed[index]));
      check_progress(!pieces[index].is_held)
    }
  }
}
