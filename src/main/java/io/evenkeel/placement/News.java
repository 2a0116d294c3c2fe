package io.evenkeel.placement;

/**
 * What servers have seen since the last census.
 *
 * @param changes how many served listings were added, edited, deleted, moved or recounted
 * @param writes how many of them were added or edited
 * @param written the words that those writes added and that are not steered
 * @param nominees the servers' commonest words that the census did not count, if it asked for them
 */
public record News(long changes, long writes, Sketch written, Sketch nominees) {
  public static final News NONE = new News(0, 0, Sketch.EMPTY, Sketch.EMPTY);

  public News merge(News other) {
    return new News(
        changes + other.changes,
        writes + other.writes,
        written.merge(other.written),
        nominees.merge(other.nominees));
  }
}
