package io.evenkeel.sim.cluster;

import io.evenkeel.http.SimHttp.Endpoint;
import java.util.ArrayList;
import java.util.List;

/** Every endpoint that a router has. */
public final class Endpoints {
  private Endpoints() {}

  public static List<Endpoint> all() {
    var all = new ArrayList<Endpoint>();
    BackupScript.play(run -> all.addAll(run.cluster.routers.getFirst().http.endpoints()));
    return all;
  }
}
