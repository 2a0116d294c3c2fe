package io.evenkeel.rest.index;

import io.evenkeel.runtime.ApiException;

/**
 * Indexes whose stored definition this release cannot read. One keeps its listings, name and
 * aliases. It can be listed, backed up and deleted, and takes no other request.
 */
final class UnreadableIndexes {
  private UnreadableIndexes() {}

  static boolean includes(OpenIndex index) {
    return index.schema().problem() != null;
  }

  /** Throws a 503 if it is one, and otherwise returns it. */
  static OpenIndex refuse(OpenIndex index) {
    if (includes(index)) {
      throw refusal(index);
    }
    return index;
  }

  static ApiException refusal(OpenIndex index) {
    return ApiException.blocked(describe(index));
  }

  static String describe(OpenIndex index) {
    return "This release cannot read the definition of [%s]: %s. Its listings are kept. Run a release that reads it, or delete the index."
        .formatted(index.name(), index.schema().problem());
  }
}
