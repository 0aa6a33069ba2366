//! The pieces that wait for a connection of one link.
//!
//! The connection that became idle last gets the next piece. Traffic then stays on few lanes, whose TCP windows are open,
//! and spreads over further ones only while those are busy.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::OutgoingPiece;

type Piece = Arc<dyn OutgoingPiece>;

#[derive(Clone, Default)]
pub struct PieceQueue(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    pieces: VecDeque<Piece>,
    idle_connections: Vec<oneshot::Sender<Piece>>,
}

impl PieceQueue {
    /// Returns the number of pieces that wait.
    pub fn push_piece(&self, mut piece: Piece) -> usize {
        let mut state = self.0.lock();
        while let Some(connection) = state.idle_connections.pop() {
            match connection.send(piece) {
                Ok(()) => return 0,
                Err(returned_piece) => piece = returned_piece,
            }
        }
        state.pieces.push_back(piece);
        state.pieces.len()
    }

    /// Dropping the future may drop a piece.
    pub async fn pop_piece(&self) -> Piece {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            if let Some(piece) = state.pieces.pop_front() {
                return piece;
            }
            state.idle_connections.push(sender);
        }
        receiver.await.expect("`push_piece` drops no sender while its receiver waits")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::transport::LoadedPiece;

    struct EmptyPiece;

    impl OutgoingPiece for EmptyPiece {
        fn get_cached(&self) -> Option<LoadedPiece> {
            None
        }

        fn load(&self) -> Option<LoadedPiece> {
            None
        }
    }

    #[test]
    fn connection_that_became_idle_last_gets_the_piece() {
        let queue = PieceQueue::default();
        let mut connections = [(); 3].map(|()| Box::pin(queue.pop_piece()));
        assert!(connections.iter_mut().all(|connection| connection.now_or_never().is_none()));
        let [mut first, mut second, closed] = connections;
        drop(closed);
        assert_eq!(queue.push_piece(Arc::new(EmptyPiece)), 0);
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_some());
        assert_eq!([(); 2].map(|()| queue.push_piece(Arc::new(EmptyPiece))), [0, 1]);
    }
}
