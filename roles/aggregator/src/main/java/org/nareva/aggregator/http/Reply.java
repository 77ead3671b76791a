package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.nareva.protocol.Hashes;

/** A response body that is ready to be sent. */
@FunctionalInterface
interface Reply {
  String JSON = "application/json";
  String BINARY = "application/octet-stream";

  /** Starts to send the body, and never waits for the client. Must be called exactly once. */
  void send(Request request, Response response, Callback callback);

  static Reply ofBytes(String contentType, byte[] content) {
    return ofBytes(contentType, UnsafeByteOperations.unsafeWrap(content));
  }

  /** As {@link #ofBytes}, with the content's hash as its entity tag. */
  static Reply ofTaggedBytes(String contentType, ByteString content) {
    String entityTag = '"' + Hashes.toHex(Hashes.compute(content)) + '"';
    return (request, response, callback) -> {
      if (!Preconditions.sendIfUnmet(request, response, callback, entityTag, content.size())) {
        response.getHeaders().put(HttpHeader.ETAG, entityTag);
        ofBytes(contentType, content).send(request, response, callback);
      }
    };
  }

  /** {@code content} must be small or shared, since each slow reader keeps it in the heap. */
  static Reply ofBytes(String contentType, ByteString content) {
    return (_, response, callback) -> {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
      response.write(true, content.asReadOnlyByteBuffer(), callback);
    };
  }
}
