package io.evenkeel.tools.verify.history;

/** What a history is checked for. */
public enum Promise {
  DURABLE("An acknowledged write has two copies, and is never lost"),
  SEARCHABLE("Searches, totals and facets reflect a write within 2 s"),
  REFRESHED("After a refresh, they reflect it at once"),
  STAYS_DELETED("An acknowledged delete never reappears"),
  UNCOUNTED("It is out of every total and facet at once"),
  TOTAL_FITS("A total agrees with a page that has room for all"),
  NEVER_OLDER("No older version follows a newer one"),
  REFUSED("A refused write never takes effect"),
  VERSIONS("Conditions and versions hold, and no write applies twice"),
  EXACTLY_ONCE("Each match appears once, or a server is named as missing"),
  NAMED("The servers named are those whose listings are missing"),
  SWEPT("A delete by query counts what it deleted"),
  EXPORTED("An export has each lasting listing once"),
  GENERATED("Those promises hold with generated ids"),
  MAPPED("They hold for a field that was just added"),
  RECREATED("They hold while the index is deleted and created again"),
  REINDEXED("They hold through an alias while its index is replaced"),
  NOOP("An update that changes nothing is ordered like any write"),
  ORDERED("Racing writes have one order, and a superseded one was replaced"),
  INCREMENTS("Each acknowledged increment of a counter counts exactly once"),
  FOUND("No index, alias or server that exists gets a 404"),
  CLEAR_ERRORS("A failure is a 429 or 503, or says that its outcome is unknown"),
  RECOVERS("The cluster recovers by itself"),
  COUNTED("The counts of words agree with the real indexes"),
  LEVELLED("A word above 1.3x is back within 15 s of health"),
  BALANCED("A healthy cluster's worst word is always within 1.3x"),
  RETURNED("That holds from the instant of a server's return");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }
}
