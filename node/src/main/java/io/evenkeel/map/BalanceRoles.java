package io.evenkeel.map;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which servers count in the balance of words. Leaders, the bank, the report and health all go by
 * this, so that they mean the same by a word's mean and its busiest server. It depends only on a
 * map's shape, and reads every group, so keep it in a {@link ShapeCache}. See
 * journal/who-counts.md.
 */
public final class BalanceRoles {
  /** What one server counts for. */
  public enum Role {
    /**
     * It is up and a member of a group, if only a filling or a late one. It is in each word's mean
     * and maximum, and is given listings.
     */
    SHARING,
    /**
     * It still answers for listings, but is draining or has lost its seats, as a full one does. It
     * is in each word's maximum and is held to the caps. It is in no mean, and is given no listing
     * that another member can take.
     */
    LEAVING,
    /** It is away, retired or gone, or has no group. No search waits for it. */
    IDLE
  }

  private final Role[] byServer;
  private final List<Integer> sharing;
  private final List<Integer> counted;
  private final List<Integer> filling;

  public BalanceRoles(ClusterMap map) {
    byServer = new Role[map.servers().size()];
    Arrays.fill(byServer, Role.IDLE);
    for (Group group : map.groups()) {
      for (int owner : group.owners()) {
        if (byServer[owner] == Role.IDLE && map.serves(owner, group)) {
          byServer[owner] = Role.LEAVING;
        }
      }
      for (int member : group.members()) {
        if (map.server(member).state() == ServerInfo.State.UP) {
          byServer[member] = Role.SHARING;
        }
      }
    }
    counted = IntStream.range(0, byServer.length).filter(this::isCounted).boxed().toList();
    sharing = counted.stream().filter(this::isSharing).toList();
    filling = sharing.stream().filter(id -> map.server(id).filling()).toList();
  }

  /** Those of a group's members that are to be given its listings: all, if all are draining. */
  public static List<Integer> takers(ClusterMap map, List<Integer> members) {
    List<Integer> staying =
        members.stream().filter(id -> map.server(id).state() != ServerInfo.State.DRAINING).toList();
    return staying.isEmpty() ? members : staying;
  }

  public Role of(int server) {
    return server < byServer.length ? byServer[server] : Role.IDLE;
  }

  public boolean isSharing(int server) {
    return of(server) == Role.SHARING;
  }

  /** Whether the server is in the words' maxima. */
  public boolean isCounted(int server) {
    return of(server) != Role.IDLE;
  }

  /** The servers that the means are over, ascending. */
  public List<Integer> sharing() {
    return sharing;
  }

  /** The servers that the maxima are over, ascending. */
  public List<Integer> counted() {
    return counted;
  }

  /** Those of the sharing servers that have yet to be levelled with the others, ascending. */
  public List<Integer> filling() {
    return filling;
  }
}
