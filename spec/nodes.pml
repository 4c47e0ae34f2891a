/* The receiver (receiver.cpp, slot_allocator.cpp) and the sender (piece_table.cpp). */

#define node nodes[r]
#define view views[r]
#define record receivers[r]
#define get_listed_attempt(r) (record.frame != NONE -> frames[record.frame].attempt : 0)
#define is_listed_saved(r) (record.frame != NONE && frames[record.frame].state == SAVED)

#define is_view_current(r)                                                                   \
  (view.incarnation == record.incarnation && view.assignment_count == record.assignment_count && \
   view.frame == record.frame && view.attempt == get_listed_attempt(r) &&                    \
   view.is_saved == is_listed_saved(r))

/* The leader acts only on these three statuses. */
#define has_slot_report(r) (node.state == MISSING || node.state == COMPLETE || node.state == FINISHED)
#define get_reported_status(r) (has_slot_report(r) -> node.state : EMPTY)
#define get_reported_frame(r) (has_slot_report(r) -> node.frame : NONE)
#define get_reported_attempt(r) (node.state == COMPLETE -> node.attempt : 0)
#ifdef BUG_CREDIT_NOT_CUMULATIVE
#define get_reported_limit(r) (get_free_slot_count(r) * NONE)
#else
#define get_reported_limit(r) get_credit_limit(r)
#endif
#define is_report_current(r)                                                                      \
  (reports[r].incarnation == node.incarnation && reports[r].credit_limit == get_reported_limit(r) && \
   reports[r].status == get_reported_status(r) && reports[r].frame == get_reported_frame(r) &&    \
   reports[r].attempt == get_reported_attempt(r))

inline set_slot(new_state, new_frame) {
  node.state = new_state;
  node.frame = new_frame;
  node.attempt = 0;
  node.is_possible_redelivery = (new_state == RECOVERED)
}

inline deliver_frame() {
  check_exactly_once(frames[node.frame].state != UNDECIDED && frames[node.frame].state != DROPPED);
  check_exactly_once(delivery_receiver[node.frame] == NONE ||
                     (delivery_receiver[node.frame] == r && node.is_possible_redelivery));
  delivery_receiver[node.frame] = r;
  set_slot(DELIVERED, node.frame)
}

#define has_attempt (node.state == BUILDING || node.state == COMPLETE)
#define is_slot_listed                                                                   \
  (view.frame == node.frame &&                                                           \
   (has_attempt -> (view.attempt == node.attempt ||                                      \
                    (node.state == COMPLETE && view.is_saved && view.attempt == 0))      \
                 : view.is_saved))

inline apply_view() {
  node.has_view = true;
  node.assignment_count = view.assignment_count;
  if
  :: !is_slot_listed ->
    /* No frame is taken away from reconstruction to make room for another. */
    check_credit(node.state != DELIVERED);
    set_slot(EMPTY, NONE)
  :: else
  fi;
  if
  :: node.state == EMPTY && view.frame != NONE ->
    set_slot(MISSING, view.frame);
    node.is_possible_redelivery = view.is_saved
  :: else
  fi;
  if
  :: node.state == MISSING && view.attempt != 0 ->
    node.state = BUILDING;
    node.attempt = view.attempt
  :: (node.state == COMPLETE && view.attempt == 0) || node.state == RECOVERED -> deliver_frame()
  :: else
  fi
}

/* The new process finds its buffers, none, or old ones. */
inline restart_receiver() {
  node.incarnation++;
  node.has_view = false;
  node.assignment_count = 0;
  if
  :: node.state == FINISHED
  :: pieces[0].is_sent -> set_slot(RECOVERED, 0)
  :: pieces[1].is_sent -> set_slot(RECOVERED, 1)
  :: set_slot(EMPTY, NONE)
  fi
}

proctype run_receiver(byte r) {
end:
  do
  /* Any replica sends a view of the committed state. */
  :: d_step {
       !is_view_current(r) ->
       view.incarnation = record.incarnation;
       view.assignment_count = record.assignment_count;
       view.frame = record.frame;
       view.attempt = get_listed_attempt(r);
       view.is_saved = is_listed_saved(r);
       is_view_in_flight[r] = true
     }
  :: d_step {
       is_view_in_flight[r] && view.incarnation == node.incarnation ->
       is_view_in_flight[r] = false;
       apply_view()
     }
  :: d_step {
       node.has_view && !is_report_current(r) ->
       reports[r].incarnation = node.incarnation;
       reports[r].credit_limit = get_reported_limit(r);
       reports[r].status = get_reported_status(r);
       reports[r].frame = get_reported_frame(r);
       reports[r].attempt = get_reported_attempt(r)
     }
  /* Pieces that were sent may arrive at any later time, also for a revoked attempt. */
  :: d_step {
       node.state == BUILDING && pieces[node.frame].is_sent ->
       node.state = COMPLETE;
#ifdef BUG_DELIVER_BEFORE_COMMIT
       deliver_frame()
#endif
     }
  :: d_step {
       node.state == DELIVERED ->
       is_reconstructed[node.frame] = true;
       set_slot(FINISHED, node.frame)
     }
  :: atomic { can_inject_fault -> fault_count++; restart_receiver() }
  od
}

#define piece pieces[f]
#ifdef BUG_RELEASE_PIECE_ON_SAVE
#define is_piece_needed (frames[f].state == UNDECIDED)
#else
#define is_piece_needed (frames[f].state == UNDECIDED || frames[f].state == SAVED)
#endif
#ifdef BUG_EXPIRE_SENT_PIECE
#define can_expire (frames[f].state == UNDECIDED)
#elif defined(BUG_EXPIRE_RECOVERED_PIECE)
#define can_expire (!piece.is_sent || (piece.is_recovered && frames[f].state == UNDECIDED))
#else
#define can_expire (!piece.is_sent && !piece.is_recovered)
#endif
#ifdef BUG_SEND_EXPIRED_PIECE
#define can_send true
#else
#define can_send (!piece.is_reported_dropped)
#endif

proctype run_sender(byte f) {
end:
  do
  /* The sender may lag behind the log, so any attempt so far can make it send. */
  :: d_step {
       piece.is_held && !piece.is_sent && can_send && frames[f].attempt_count > 0 ->
       piece.is_sent = true
     }
  /* A restart. The buffer also has a piece whose drop was reported just before the exit. */
  :: d_step {
       can_inject_fault && !piece.is_recovered && frames[f].state == UNDECIDED ->
       fault_count++;
       piece.is_held = true;
       piece.is_recovered = true
     }
  :: d_step { piece.is_held && !is_piece_needed -> piece.is_held = false }
  /* Without a majority, the sender reports a drop by itself. */
  :: d_step {
       can_inject_fault && piece.is_held && can_expire ->
       fault_count++;
       piece.is_held = false;
       piece.is_reported_dropped = true
     }
  /* The leader drops a frame whose piece is unavailable, or at its deadline. */
  :: d_step {
       can_propose && frames[f].state == UNDECIDED && (piece.is_reported_dropped || can_inject_fault) ->
       fault_count = fault_count + !piece.is_reported_dropped;
       set_command(proposal, DROP, f, 0, 0, 0, 0, 0)
     }
  od
}
