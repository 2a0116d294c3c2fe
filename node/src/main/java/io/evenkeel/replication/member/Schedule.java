package io.evenkeel.replication.member;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows of when its group's edits are due, on its own clock. Immutable.
 *
 * @param overdue the edits up to here have been due for some time
 * @param windows the later steps, by position
 * @param owed the edits up to here must be shown, whether or not their due time is known
 * @param witnessed another member knows of the steps up to here too
 * @param promisedNanos before this, no edit is due that it does not know of
 */
record Schedule(long overdue, List<Window> windows, long owed, long witnessed, long promisedNanos) {
  /** The edits up to a position are due between those two times. */
  record Window(long position, long earliestNanos, long latestNanos) {
    private Window narrowedBy(Window other) {
      return new Window(
          position,
          later(earliestNanos, other.earliestNanos),
          latestNanos - other.latestNanos < 0 ? latestNanos : other.latestNanos);
    }
  }

  private static long later(long nanos, long otherNanos) {
    return nanos - otherNanos > 0 ? nanos : otherNanos;
  }

  /** The last position with a due time. */
  long last() {
    return windows.isEmpty() ? overdue : windows.getLast().position;
  }

  /** The last position that may be due by then, of those that it knows of. */
  long mustShow(long nanos) {
    for (int i = windows.size() - 1; i >= 0; i--) {
      if (nanos - windows.get(i).earliestNanos >= 0) {
        return Math.max(owed, windows.get(i).position);
      }
    }
    return Math.max(owed, overdue);
  }

  /** The last position that is sure to be due by then. */
  long due(long nanos) {
    for (int i = windows.size() - 1; i >= 0; i--) {
      if (nanos - windows.get(i).latestNanos >= 0) {
        return windows.get(i).position;
      }
    }
    return overdue;
  }

  /** For how long after that time the position may not be due, or null if that is not known. */
  @Nullable Long dueIn(long position, long nanos) {
    long least = position <= overdue ? 0 : Long.MAX_VALUE;
    for (Window window : windows) {
      if (window.position >= position) {
        least = Math.clamp(window.latestNanos - nanos, 0, least);
      }
    }
    return least == Long.MAX_VALUE ? null : least;
  }

  /** With all the steps that someone knows of from one position to another, which are in order. */
  Schedule with(List<Window> told) {
    var all = new TreeMap<Long, Window>();
    told.forEach(window -> all.put(window.position, window));
    for (Window window : windows) {
      if (window.position < told.getFirst().position
          || window.position > told.getLast().position
          || all.containsKey(window.position)) {
        all.merge(window.position, window, Window::narrowedBy);
      }
    }
    return withWindows(overdue, List.copyOf(all.tailMap(overdue, false).values()));
  }

  /** With a step of this member's own, in place of the last if that is due at the same time. */
  Schedule withStep(long position, long dueNanos) {
    var all = new ArrayList<>(windows);
    if (!all.isEmpty() && all.getLast().latestNanos == dueNanos) {
      all.removeLast();
    }
    all.add(new Window(position, dueNanos, dueNanos));
    return withWindows(overdue, List.copyOf(all));
  }

  /** Forgets the times of the steps that were due by then. */
  Schedule overdueAt(long nanos) {
    long position = due(nanos);
    return position == overdue
        ? this
        : withWindows(position, windows.stream().filter(it -> it.position > position).toList());
  }

  private Schedule withWindows(long newOverdue, List<Window> newWindows) {
    return new Schedule(newOverdue, newWindows, owed, witnessed, promisedNanos);
  }

  Schedule owing(long position) {
    return new Schedule(overdue, windows, Math.max(owed, position), witnessed, promisedNanos);
  }

  Schedule witnessedTo(long position) {
    return new Schedule(overdue, windows, owed, Math.max(witnessed, position), promisedNanos);
  }

  Schedule promisedUntil(long nanos) {
    return new Schedule(overdue, windows, owed, witnessed, later(promisedNanos, nanos));
  }

  /** Hides nothing any longer on an earlier leader's word. */
  Schedule inNewEpoch(long longAgoNanos) {
    return new Schedule(overdue, windows, Math.max(owed, last()), witnessed, longAgoNanos);
  }
}
