package io.evenkeel.pinned;

import io.evenkeel.runtime.ApiException;

/** Why a server does not answer a search of a view. */
final class ViewErrors {
  /** It has worked out some places, and more are left. The router asks again at once. */
  static final String PLACING = "pinned_view_busy_exception";

  /** It is behind, or lacks versions that a peer may have. The router asks again for a while. */
  static final String UNAVAILABLE = "pinned_view_unavailable_exception";

  static final String ENDED = "search_context_missing_exception";

  private ViewErrors() {}

  static ApiException placing() {
    return new ApiException(503, PLACING, "a server is reading the scroll's edited listings");
  }

  static ApiException unavailable(int group) {
    return new ApiException(
        503,
        UNAVAILABLE,
        "no server has yet given the listings of group %d as they were at the scroll's start. Send the same id again"
            .formatted(group));
  }

  static ApiException ended(String cause) {
    return new ApiException(404, ENDED, cause + ". Start again from the first page");
  }
}
