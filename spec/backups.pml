/*
 * The copies of one saved frame, from its outcome to its release. README.md maps it to the code.
 *
 * Three receivers, of which the first has saved the frame, and one sender that stands for all. As in
 * protocol.pml, a run ends when the protocol is quiescent, and BUG_* selects a wrong rule.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif
#define RECEIVER_COUNT 3

#include "common.pml"

mtype = { SAVED, RELEASED, LOST };
mtype = { EMPTY, MISSING, BUILDING, COMPLETE, RECOVERED, DELIVERED, FINISHED };

typedef Copy {
  mtype state = EMPTY;
  byte attempt
};

/* ---- The committed state ---- */

mtype frame_state = SAVED;
byte owner = 0;
byte owner_attempt;  /* The open attempt, or 0. */
bool is_from_backup;  /* The source of that attempt. */
byte attempt_count;
byte slot_position;  /* The latest attempt that was saved into a slot. */
bool are_pieces_released;
typedef ReceiverRecord {
  bool is_retired;
  byte backup_attempt;  /* 0 without a backup. */
  byte backup_count;
  bool is_backup_saved
};
ReceiverRecord receivers[RECEIVER_COUNT];

/* ---- Reports of the current incarnations ---- */

typedef SlotReport {
  Copy copy;
  byte view_position;
  bool lacks_source  /* No source had the frame when the owner sent this report. */
};
SlotReport owner_report;
/* The view_position of a report of MISSING that a follower still has. */
byte follower_position = NONE;
Copy backup_reports[RECEIVER_COUNT];

/* ---- The nodes ---- */

Copy slots[RECEIVER_COUNT];
Copy files[RECEIVER_COUNT];
byte view_positions[RECEIVER_COUNT];
bool is_piece_held = true;

/* History, for the assertions only. */
byte destroyed_count;
bool is_reconstructed;

#define count_receivers(condition) (condition(0) + condition(1) + condition(2))
#define has_slot_copy(r) \
  (slots[r].state == COMPLETE || slots[r].state == RECOVERED || slots[r].state == DELIVERED)
#define has_file(r) (files[r].state == COMPLETE)
#define is_delivering(r) (slots[r].state == DELIVERED)
#define has_backup(r) (receivers[r].backup_attempt != 0)
#define has_saved_backup(r) (receivers[r].is_backup_saved)
#define serves_backup(r) (has_saved_backup(r) && has_file(r))
#define copy_count (is_piece_held + count_receivers(has_slot_copy) + count_receivers(has_file))
#define has_slot_source (is_from_backup -> count_receivers(serves_backup) > 0 : is_piece_held)
#define has_backup_source \
  (is_piece_held || count_receivers(serves_backup) + count_receivers(is_delivering) > 0)
/* Only faults take a frame below two copies. */
#define check_copy_count() check_durability(is_reconstructed || copy_count + destroyed_count >= 2)

inline set_copy(target, new_state, new_attempt) {
  target.state = new_state;
  target.attempt = new_attempt
}

inline open_attempt() {
  attempt_count++;
  owner_attempt = attempt_count;
  is_from_backup = are_pieces_released && count_receivers(has_saved_backup) > 0
}

inline discard_backup(holder) {
  receivers[holder].backup_attempt = 0;
  receivers[holder].is_backup_saved = false;
  set_copy(backup_reports[holder], EMPTY, 0)
}

inline end_owner_incarnation() {
  owner_attempt = 0;
  set_copy(owner_report.copy, EMPTY, 0);
  owner_report.view_position = 0;
  owner_report.lacks_source = false;
  follower_position = NONE
}

inline release_frame(result) {
  frame_state = result;
  owner = NONE;
  end_owner_incarnation();
  discard_backup(0);
  discard_backup(1);
  discard_backup(2)
}

/* ---- The leader ---- */

#ifdef BUG_REFETCH_WITHOUT_POSITION
#define is_position_current(position) true
#else
#define is_position_current(position) (position >= slot_position)
#endif
#ifdef BUG_RELEASE_BEFORE_BACKUP_IS_SAVED
#define is_backed_up (count_receivers(has_backup) > 0)
#else
#define is_backed_up (count_receivers(has_saved_backup) > 0)
#endif
#define is_owner_stalled (owner_report.lacks_source && owner_report.copy.attempt == owner_attempt)
#ifdef BUG_LOSS_WITHOUT_OWNER_REPORT
#define is_loss_confirmed true
#else
#define is_loss_confirmed is_owner_stalled
#endif
#ifdef BUG_LOSS_DESPITE_BACKUP
#define lacks_backup true
#else
#define lacks_backup (count_receivers(has_backup) == 0)
#endif

proctype run_leader() {
end:
  do
  :: d_step {
       owner_attempt == 0 && owner_report.copy.state == MISSING &&
           is_position_current(owner_report.view_position) ->
       open_attempt()
     }
  /* A failover to a follower that has missed the owner's later reports. */
  :: d_step {
       can_inject_fault && owner_attempt == 0 && follower_position != NONE &&
           is_position_current(follower_position) ->
       fault_count++;
       check_durability(!has_slot_copy(owner));
       open_attempt()
     }
  :: d_step {
       owner_report.copy.state == COMPLETE && owner_report.copy.attempt == owner_attempt ->
       slot_position = owner_attempt;
       owner_attempt = 0
     }
  :: d_step { owner_report.copy.state == FINISHED -> release_frame(RELEASED) }
  :: d_step {
       frame_state == SAVED && !are_pieces_released && (is_backed_up || !is_piece_held) ->
       are_pieces_released = true;
       if
       :: owner_attempt != 0 && is_backed_up -> open_attempt()
       :: else
       fi
     }
  :: d_step {
       are_pieces_released && is_owner_stalled &&
           (is_from_backup -> count_receivers(has_backup) == 0
                            : count_receivers(has_saved_backup) > 0) ->
       open_attempt()
     }
  :: d_step {
       owner_attempt != 0 && !is_from_backup && !is_piece_held && is_loss_confirmed && lacks_backup ->
       check_durability(count_receivers(has_slot_copy) + count_receivers(serves_backup) == 0);
       check_copy_count();
       release_frame(LOST)
     }
  od
}

/* ---- The receivers ---- */

#define slot slots[r]
#define file files[r]
#define record receivers[r]
#define is_slot_current                                                                    \
  (owner != r -> slot.state == EMPTY                                                       \
              : (slot.state == DELIVERED || slot.state == FINISHED ||                      \
                 (slot.state != EMPTY && slot.state != RECOVERED && slot.attempt == owner_attempt)))
#define is_without_source (slot.state == BUILDING && !has_slot_source)

inline deliver_frame() {
  check_exactly_once(count_receivers(is_delivering) == 0);
  set_copy(slot, DELIVERED, 0)
}

inline apply_view() {
  if
  :: owner != r -> set_copy(slot, EMPTY, 0)
  :: owner == r && !is_slot_current ->
    view_positions[r] = slot_position;
    if
    :: slot.state == RECOVERED || (slot.state == COMPLETE && owner_attempt == 0) -> deliver_frame()
    :: else -> set_copy(slot, (owner_attempt == 0 -> MISSING : BUILDING), owner_attempt)
    fi
  :: else
  fi;
  if
  :: record.backup_attempt == 0 -> set_copy(file, EMPTY, 0)
  :: record.backup_attempt != 0 && file.attempt != record.backup_attempt ->
    set_copy(file, (record.is_backup_saved -> MISSING : BUILDING), record.backup_attempt)
  :: else
  fi;
  check_copy_count()
}

inline destroy_disk() {
  destroyed_count = destroyed_count + has_slot_copy(r) + has_file(r);
  set_copy(slot, EMPTY, 0);
  set_copy(file, EMPTY, 0)
}

/* The registration ends the open attempts, and keeps a saved backup. */
inline restart_receiver() {
  fault_count++;
  if
  :: slot.state != FINISHED -> set_copy(slot, (has_slot_copy(r) -> RECOVERED : EMPTY), 0)
  :: else
  fi;
  if
  :: !has_file(r) -> set_copy(file, EMPTY, 0)
  :: else
  fi;
  set_copy(backup_reports[r], EMPTY, 0);
  if
  :: !record.is_backup_saved || record.is_retired -> discard_backup(r)
  :: else
  fi;
  if
  :: owner == r ->
    end_owner_incarnation();
    owner = (record.is_retired -> NONE : r)
  :: else
  fi
}

#define is_receiver_retired(r) (receivers[r].is_retired)

/* One receiver, and the leader's decisions about it. */
proctype run_receiver(byte r) {
end:
  do
  :: d_step { !is_slot_current || file.attempt != record.backup_attempt -> apply_view() }
  :: d_step { slot.state == BUILDING && has_slot_source -> slot.state = COMPLETE }
  :: d_step { file.state == BUILDING && has_backup_source -> file.state = COMPLETE }
  :: d_step { slot.state == DELIVERED -> is_reconstructed = true; slot.state = FINISHED }
  :: d_step {
       owner == r && (owner_report.copy.state != slot.state ||
                      owner_report.copy.attempt != slot.attempt ||
                      owner_report.lacks_source != is_without_source) ->
       set_copy(owner_report.copy, slot.state, slot.attempt);
       owner_report.view_position = view_positions[r];
       owner_report.lacks_source = is_without_source;
       follower_position = (slot.state == MISSING -> view_positions[r] : follower_position)
     }
  :: d_step {
       (file.state == COMPLETE || file.state == MISSING) &&
           (backup_reports[r].state != file.state || backup_reports[r].attempt != file.attempt) ->
       set_copy(backup_reports[r], file.state, file.attempt)
     }

  /* A timeout starts a backup, whether or not the owner has failed. */
  :: d_step {
       frame_state == SAVED && owner != r && !record.is_retired && !has_backup(r) &&
           has_backup_source ->
       record.backup_count++;
       record.backup_attempt = record.backup_count
     }
  :: d_step {
       backup_reports[r].state == COMPLETE && backup_reports[r].attempt == record.backup_attempt &&
           !record.is_backup_saved ->
       record.is_backup_saved = true
     }
  :: d_step {
       backup_reports[r].state == MISSING && backup_reports[r].attempt == record.backup_attempt ->
       discard_backup(r)
     }
  /* A stall. If the backup has a source, the timeout is wrong, and counts as a fault. */
  :: d_step {
       has_backup(r) && !record.is_backup_saved &&
           (can_inject_fault || !(has_backup_source || has_file(r))) ->
       fault_count = fault_count + (has_backup_source || has_file(r));
       discard_backup(r)
     }
  :: d_step { frame_state == SAVED && owner == NONE && !record.is_retired -> owner = r; open_attempt() }
#ifdef BUG_DELIVER_BACKUP_ON_TIMEOUT
  :: d_step {
       can_inject_fault && record.is_backup_saved && owner != r ->
       fault_count++;
       owner = r;
       open_attempt()
     }
#endif

  :: d_step { can_inject_fault && !record.is_retired -> restart_receiver() }
  :: d_step { can_inject_fault && !record.is_retired -> destroy_disk(); restart_receiver() }
  :: d_step {
       can_inject_fault && count_receivers(is_receiver_retired) < RECEIVER_COUNT - 1 &&
           !record.is_retired ->
       record.is_retired = true;
       destroy_disk();
       restart_receiver()
     }
  od
}

proctype run_sender() {
end:
  do
  :: d_step {
       is_piece_held && (are_pieces_released || frame_state != SAVED) ->
       is_piece_held = false;
       check_copy_count()
     }
  /* A restart with an empty buffer. */
  :: d_step {
       can_inject_fault && is_piece_held ->
       fault_count++;
       destroyed_count++;
       is_piece_held = false
     }
  od
}

init {
  atomic {
    slots[0].state = DELIVERED;
    run run_leader();
    run run_sender();
    run run_receiver(0);
    run run_receiver(1);
    run run_receiver(2)
  }
  timeout;
  check_progress(frame_state != SAVED && copy_count == 0)
}
