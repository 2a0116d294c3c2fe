package io.evenkeel.map;

/**
 * Cuts the server ids into about as many ranges as each range has ids. The cuts depend only on how
 * many ids there have been, and seldom move, so a lost server disturbs no other range.
 */
public record Ranges(int width) {
  private static final int WIDTH_STEP = 4;

  public static Ranges of(ClusterMap map) {
    int ids = Math.max(1, map.servers().size());
    return new Ranges(WIDTH_STEP * (int) Math.ceil(Math.sqrt(ids) / WIDTH_STEP));
  }

  public int containing(int server) {
    return server / width;
  }
}
