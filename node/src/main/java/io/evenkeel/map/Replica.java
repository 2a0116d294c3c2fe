package io.evenkeel.map;

/**
 * One run of one server. A restart makes a different replica, whose disk may be old or empty.
 *
 * @param bootId its upper half names the run's <em>seat</em>, which only one process can have at a
 *     time. The rest is random
 */
public record Replica(int server, long bootId) {
  public static long bootId(int seat, int random) {
    return (long) seat << Integer.SIZE | Integer.toUnsignedLong(random);
  }

  /**
   * Whether a later run proves that this one has stopped, by having its seat. One that was started
   * anywhere else proves nothing: this one may be running behind a partition.
   */
  public boolean gaveWayTo(Replica later) {
    return bootId != later.bootId && bootId >> Integer.SIZE == later.bootId >> Integer.SIZE;
  }
}
