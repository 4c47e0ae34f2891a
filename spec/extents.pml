/*
 * The region of one receiver with buffer_bytes. README.md maps the model to the code.
 *
 * The region has three cells. Frame 1 needs two, and the others one. A leader may propose any
 * offset at any time, which covers every stale leader.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif

#include "common.pml"

#define CELL_COUNT 3
#define get_size(f) (f == 1 -> 2 : 1)
#define get_mask(f, offset) (((1 << get_size(f)) - 1) << offset)
#define is_in_region(f, offset) (offset + get_size(f) <= CELL_COUNT)

mtype = { UNASSIGNED, ASSIGNED, SAVED, RELEASED };           /* Frames. */
mtype = { EMPTY, BUILDING, COMPLETE, DELIVERED, FINISHED };  /* Slots. */

/* The log's records, or a view of them. `cells` is the extent as a mask, and 0 means none. */
typedef Record {
  mtype state = UNASSIGNED;
  byte cells;
  byte attempt;  /* The open attempt, or 0. */
};
typedef Slot {
  mtype state = EMPTY;
  byte cells;
  byte attempt;
  bool is_unconfirmed
};
Record frames[3];
Record view[3];
Slot slots[3];
byte attempt_counts[3];
bool is_view_in_flight;
bool has_decision_loss;  /* The next view reports one. */
byte written_cells[3];   /* By frame: the cells that have its bytes. */
byte tracked_cells[3];   /* By frame: the receiver's ExtentTable. */
byte late_cells;         /* Those that a cancelled assembly can still write. */
hidden byte i;

#define is_saved(record) (record.state == SAVED || record.state == RELEASED)
#define listed_cells (frames[0].cells | frames[1].cells | frames[2].cells)
#define viewed_cells (view[0].cells | view[1].cells | view[2].cells)
#define used_cells (tracked_cells[0] | tracked_cells[1] | tracked_cells[2])

inline overwrite_cells(mask) {
  for (i : 0 .. 2) { written_cells[i] = written_cells[i] & ~mask }
}

inline clear_slot(f) {
  slots[f].state = EMPTY;
  slots[f].cells = 0;
  slots[f].attempt = 0;
  slots[f].is_unconfirmed = false;
  tracked_cells[f] = 0;
  written_cells[f] = 0
}

inline set_record(f, new_state, new_cells) {
  frames[f].state = new_state;
  frames[f].cells = new_cells;
  frames[f].attempt = 0
}

inline open_attempt(f) {
  attempt_counts[f]++;
  frames[f].attempt = attempt_counts[f]
}

/* ---- The log ---- */

#ifdef BUG_LOG_ACCEPTS_ANY_EXTENT
#define is_free_in_log(mask) true
#else
#define is_free_in_log(mask) ((listed_cells & mask) == 0)
#endif

#define assign_frame(offset)                                                           \
  d_step {                                                                             \
    frames[f].state == UNASSIGNED && \
        is_in_region(f, offset) && is_free_in_log(get_mask(f, offset)) ->              \
    check_credit((listed_cells & get_mask(f, offset)) == 0);                           \
    set_record(f, ASSIGNED, get_mask(f, offset));                                      \
    open_attempt(f)                                                                    \
  }

proctype run_log(byte f) {
end:
  do
  :: assign_frame(0)
  :: assign_frame(1)
  :: assign_frame(2)
  :: d_step {
       slots[f].state == COMPLETE && frames[f].attempt != 0 &&
           frames[f].attempt == slots[f].attempt ->
       set_record(f, SAVED, frames[f].cells)
     }
  :: d_step {
       frames[f].state == SAVED && slots[f].state == FINISHED -> set_record(f, RELEASED, 0)
     }
  /* A refetch keeps the extent. */
  :: d_step {
       frames[f].state == SAVED && frames[f].attempt == 0 && slots[f].state == EMPTY ->
       open_attempt(f)
     }
  /* A claim attaches the copy without an extent. */
  :: d_step {
       !is_saved(frames[f]) && slots[f].is_unconfirmed -> set_record(f, SAVED, 0)
     }
  /* A revocation. */
  :: d_step {
       can_inject_fault && frames[f].state == ASSIGNED ->
       fault_count++;
       set_record(f, UNASSIGNED, 0)
     }
  /* A forced recovery loses the frame's decisions. */
  :: d_step {
       can_inject_fault && frames[f].state == SAVED ->
       fault_count++;
       set_record(f, UNASSIGNED, 0);
       has_decision_loss = true
     }
  od
}

/* ---- The receiver ---- */

#ifdef BUG_RECEIVER_TRUSTS_LISTED_EXTENT
#define is_listed_extent_usable(f) (view[f].cells != 0)
#else
#define is_listed_extent_usable(f) (view[f].cells != 0 && (used_cells & view[f].cells) == 0)
#endif
#define must_build(f) (!is_view_in_flight && slots[f].state == EMPTY && view[f].attempt != 0)
#define is_viewed(f)                                                        \
  (view[f].state == frames[f].state && view[f].cells == frames[f].cells && \
   view[f].attempt == frames[f].attempt)
#define has_copy(f) (slots[f].state != EMPTY && slots[f].state != BUILDING)

inline begin_assembly(mask) {
  slots[f].state = BUILDING;
  slots[f].cells = mask;
  slots[f].attempt = view[f].attempt;
  tracked_cells[f] = mask
}

#define build_elsewhere(offset)                                                        \
  d_step {                                                                             \
    must_build(f) && !is_listed_extent_usable(f) && is_in_region(f, offset) &&         \
        ((used_cells | (viewed_cells & ~view[f].cells)) & get_mask(f, offset)) == 0 -> \
    begin_assembly(get_mask(f, offset))                                                \
  }

proctype run_slot(byte f) {
end:
  do
  :: d_step { must_build(f) && is_listed_extent_usable(f) -> begin_assembly(view[f].cells) }
  :: build_elsewhere(0)
  :: build_elsewhere(1)
  :: build_elsewhere(2)
  /* The pieces arrive at any time, also after the log has revoked the attempt. */
  :: d_step {
       slots[f].state == BUILDING ->
       overwrite_cells(slots[f].cells);
       written_cells[f] = slots[f].cells;
       slots[f].state = COMPLETE
     }
  :: d_step {
       slots[f].state == DELIVERED ->
       check_exactly_once(written_cells[f] == slots[f].cells);
       slots[f].state = FINISHED
     }
  od
}

inline apply_view() {
  for (i : 0 .. 2) {
    if
    :: is_saved(view[i]) -> slots[i].is_unconfirmed = false
    :: !is_saved(view[i]) && is_loss_viewed && has_copy(i) -> slots[i].is_unconfirmed = true
    :: else
    fi;
    if
    :: slots[i].is_unconfirmed || slots[i].state == EMPTY || slots[i].state == DELIVERED
    :: else ->
      if
      :: view[i].state == SAVED && view[i].attempt == 0 && slots[i].state == COMPLETE ->
        slots[i].state = DELIVERED
      :: view[i].state == SAVED && slots[i].state == FINISHED
      :: view[i].attempt != 0 && slots[i].state == COMPLETE && view[i].state == SAVED ->
        slots[i].attempt = view[i].attempt
      :: view[i].attempt != 0 && view[i].attempt == slots[i].attempt
      :: else ->
#ifdef BUG_CANCELLED_ASSEMBLY_WRITES_LATE
        late_cells = late_cells | (slots[i].state == BUILDING -> slots[i].cells : 0);
#endif
        clear_slot(i)
      fi
    fi
  }
  i = 0
}

proctype run_receiver() {
  bool is_loss_viewed;
end:
  do
  :: d_step {
       has_decision_loss || !(is_viewed(0) && is_viewed(1) && is_viewed(2)) ->
       for (i : 0 .. 2) {
         view[i].state = frames[i].state;
         view[i].cells = frames[i].cells;
         view[i].attempt = frames[i].attempt
       }
       is_loss_viewed = is_loss_viewed || has_decision_loss;
       has_decision_loss = false;
       is_view_in_flight = true
     }
  :: d_step {
       is_view_in_flight ->
       apply_view();
       is_view_in_flight = false;
       is_loss_viewed = false
     }
  :: d_step { late_cells != 0 -> overwrite_cells(late_cells); late_cells = 0 }
  /* A restart keeps the sealed slots, and the workers keep their frames. */
  :: d_step {
       can_inject_fault ->
       fault_count++;
       for (i : 0 .. 2) {
         if
         :: slots[i].state == BUILDING -> clear_slot(i)
         :: else
         fi;
#ifdef BUG_RESTART_FORGETS_EXTENTS
         tracked_cells[i] = 0
#endif
       }
       i = 0
     }
  /* A restart with an empty buffer. */
  :: d_step {
       can_inject_fault ->
       fault_count++;
       for (i : 0 .. 2) { clear_slot(i) }
       i = 0
     }
  od
}

init {
  byte f;
  atomic {
    run run_receiver();
    for (f : 0 .. 2) {
      run run_log(f);
      run run_slot(f)
    }
    f = 0
  }
  timeout;
  check_progress(frames[0].state == RELEASED && frames[1].state == RELEASED &&
                 frames[2].state == RELEASED)
}
