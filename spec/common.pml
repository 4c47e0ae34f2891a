/* What both models share. */
#define NONE 255

byte fault_count;
#define can_inject_fault (fault_count < FAULT_COUNT)

/* The promises. Spin prints a violated assertion, in which the constant identifies the promise. */
#define check_outcome(condition) assert(P1_OUTCOME && (condition))
#define check_exactly_once(condition) assert(P2_EXACTLY_ONCE && (condition))
#define check_retention(condition) assert(P3_RETENTION && (condition))
#define check_credit(condition) assert(P4_CREDIT && (condition))
#define check_durability(condition) assert(P7_DURABILITY && (condition))
#define check_progress(condition) assert(PROGRESS && (condition))
bool P1_OUTCOME = true, P2_EXACTLY_ONCE = true, P3_RETENTION = true, P4_CREDIT = true;
bool P7_DURABILITY = true, PROGRESS = true;
