#pragma once

// A coordinator that is cut off from its standby and from most voters cannot learn that it has been
// replaced. It answers no query then, but clients that reach both servers would stay with it.

namespace mpp {

// For the succession worker. Terminates all client sessions, except those of mppctl.
void terminate_client_sessions();
// The same during a promotion, for the sessions in a transaction, if the replay waits for one.
void terminate_conflicting_sessions();

// For a session, after it has reported its parameters. If the server may have been replaced,
// reports it as a standby, so that a client that asks for the primary tries its next host.
void redirect_new_client();

}  // namespace mpp
