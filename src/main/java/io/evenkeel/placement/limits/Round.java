package io.evenkeel.placement.limits;

/**
 * Names one census. Rounds are in one order for all servers, which fences off a replaced root: a
 * server answers no round that is before one it has answered.
 *
 * @param mapVersion that of the map by which its taker was the root
 */
public record Round(long mapVersion, long number) {
  static final Round NONE = new Round(Long.MIN_VALUE, 0);

  boolean isBefore(Round other) {
    return mapVersion != other.mapVersion ? mapVersion < other.mapVersion : number < other.number;
  }

  /**
   * Counts the turns at room that cannot serve everyone. Room takes two rounds to change hands, so
   * a turn lasts for four.
   */
  long turn() {
    return number / 4;
  }
}
