package io.evenkeel.server;

/** How far the terms of a returning server's writes can order them against the cluster's. */
enum Trust {
  /** Its last write came before the cluster went on without it. */
  FULL,

  /**
   * It may have taken writes beside the cluster, with no coordinator and so with no fork of the
   * map. Such a write has an old term, however late it was made.
   */
  ONLY_IF_NEWER,

  /** Its writes are of another history of the map. */
  NONE
}
