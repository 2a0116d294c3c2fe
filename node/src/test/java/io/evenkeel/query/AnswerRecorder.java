package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;

/**
 * Prints a real OpenSearch's answer to each search of a file. Its arguments are the URL of the
 * index {@code fixture}, which must not exist yet and which it creates and then deletes, and the
 * file's name.
 */
final class AnswerRecorder {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private AnswerRecorder() {}

  static void main(String[] args) throws IOException, InterruptedException {
    String index = args[0];
    String folder = args[1].substring(0, args[1].lastIndexOf('/') + 1);
    require(send("PUT", index, Fixture.read(folder + "index.json")));
    try {
      List<String> listings = Fixture.listings(folder);
      for (int id = 0; id < listings.size(); id++) {
        require(send("PUT", index + "/_doc/" + id, listings.get(id)));
      }
      require(send("POST", index + "/_refresh", ""));
      for (String search : Fixture.searches(args[1])) {
        var call = Fixture.Call.of(search);
        JsonNode response =
            send(call.method(), URI.create(index).resolve(call.path()).toString(), call.body());
        System.out.println(Fixture.essence(search, response));
      }
    } finally {
      require(send("DELETE", index, ""));
    }
  }

  private static void require(JsonNode response) {
    if (response.has("error")) {
      throw new IllegalStateException(response.toString());
    }
  }

  private static JsonNode send(String method, String url, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return Fixture.json(HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body());
  }
}
