package io.evenkeel.rest.search;

import io.evenkeel.http.Caller;
import io.evenkeel.http.Role;
import io.evenkeel.pinned.ViewIds;
import io.evenkeel.pinned.Views;
import io.evenkeel.query.plan.PinnedView;

/**
 * What the sender of a request may do to scrolls and points in time. Anyone who has an id may read
 * it, within their own scope. Only its user or an admin may end it, or change how long it is kept.
 */
record ViewUser(Caller caller) {
  String name() {
    return caller.user();
  }

  boolean controls(long view) {
    return caller.role() == Role.ADMIN || ViewIds.isOf(name(), view);
  }

  /**
   * The view as this user's search is to name it. Another's only has its grace renewed, so an id
   * that is made up takes nothing from anyone's share.
   */
  PinnedView using(PinnedView view) {
    return controls(view.id()) ? view : new PinnedView(view.id(), view.start(), view.seal(), 0, 0);
  }

  /** Ends all of one kind that it controls, and returns how many were open. Blocks. */
  int closeAll(Views views, boolean pointsInTime) {
    return caller.role() == Role.ADMIN
        ? views.close(null, pointsInTime)
        : views.closeAllOf(name(), pointsInTime);
  }
}
